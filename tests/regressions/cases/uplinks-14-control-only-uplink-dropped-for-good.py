"""A short outage removes a control-only uplink for good, so the shop cannot be repaired from the
centre.

docs/uplinks.md: a starting shop dials through an uplink of its file that the policy has
removed, "which lets you enable it again from the centre".
Trigger: the policy has replaced the file's uplink wan0 by wan1. Later wan1 dies, and the shop
is restarted, so it reaches its hubs through wan0. Before the operator pushes the repair, wan0
is down for 3 s.
Expected: the push that enables wan0 again reaches the shop, and payments work.
Failure: the shop has closed wan0, and stays offline until its next restart.
CONTROL=1 leaves the outage of wan0 out.
"""

import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import connect_nodes, run_shell, start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

REPLACEMENT = (
    '\n[[uplink]]\nname = "wan0"\nenabled = false\n\n[[uplink]]\nname = "wan1"\nkind ='
    ' "lte"\ninterface = "wan1"\n'
)


def push_policy(text):
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as policy:
        policy.write(text)
    run_shell("hub", f"cd d; '{BINARY}' policy push policy.toml")


def is_acknowledged():
    return "lagging:" not in run_shell("hub", f"cd d; '{BINARY}' policy status || true")


build_single_shop()
connect_nodes("shop", "wan1", "172.22.1.2", "net", "shop1", "172.22.1.254", metric=2)
processes = start_single_shop()
wait_until_connected()
original_policy = Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text()
push_policy(original_policy + REPLACEMENT)
time.sleep(3)
assert wait_until(is_acknowledged, 40) is not None, (
    "set-up failed: the replacement was not acknowledged"
)
time.sleep(1)

run_shell("net", "ip route add blackhole 172.22.1.2")
processes["shop-1"].terminate()
processes["shop-1"].wait()
start_process("shop", BINARY, "shop", "--config", "d/shop-1/config.toml")
time.sleep(5)
if not IS_CONTROL:
    run_shell(
        "net", "ip route add blackhole 198.51.100.2; sleep 3; ip route del blackhole 198.51.100.2"
    )
time.sleep(3)

push_policy(original_policy)
seconds = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 40)
report_verdict(
    seconds is not None,
    f"first payment {seconds} s after the push that enables wan0 (watched for 40 s)",
)
