"""`enroll` completes with any valid policy, and a failed one leaves the old device working.

Trigger: the shop's services have 5,000 prefixes, in a policy of 90 kB. A replacement device
enrolls.
Expected: `enroll` succeeds; or it fails and the old device keeps its service.
Failure: the hub records the enrollment, which revokes the old key, and then cannot send a
response above 65,535 bytes. Every repetition fails too, so the shop has no working device.
CONTROL=1 uses 2,000 prefixes.
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import is_shop_served, run_on_host, run_setup, start_on_host
from harness.sockets import start_echo_server

PREFIX_COUNT = 2000 if IS_CONTROL else 5000

add_node("host")
run_setup("init d", ".")
prefixes = [f"10.{index // 128}.{index % 128 * 2}.0/24" for index in range(PREFIX_COUNT)]
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
    file.write(
        '\n[[service]]\nname = "cloud"\nconnectors = ["connector-1"]\nprefixes ='
        f" {json.dumps(prefixes)}\n"
    )
if run_on_host("policy push policy.toml")[0] != 0:
    report_verdict(True, "the policy was refused")
for gateway in "hub-1", "hub-2", "connector-1", "shop-1":
    start_on_host(gateway)
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"
with Path(f"{RUN_DIRECTORY}/d/token").open("w") as file:
    file.write(run_setup("shops token shop-1"))
is_enrolled = any(run_on_host("enroll replacement --token-file token")[0] == 0 for _ in range(3))
time.sleep(3)
is_old_device_served = is_shop_served()
report_verdict(
    is_enrolled or is_old_device_served,
    f"enrolled: {is_enrolled}; the old device carries traffic: {is_old_device_served}",
)
