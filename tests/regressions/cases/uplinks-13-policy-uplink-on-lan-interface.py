"""A policy that names the LAN's interface as an uplink cuts off a shop that has the default
`interfaces`.

Trigger: the shop's [intercept] has no `interfaces` ("all but the uplinks"). A pushed [[uplink]]
adds a modem on an interface that, in this shop, is the LAN.
Expected: the shop keeps its previous uplinks, takes payments, and does not acknowledge the
version.
Failure: every packet from the LAN is dropped, and the version is acknowledged.
CONTROL=1 keeps `interfaces = ["lan0"]`.
"""

import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

build_single_shop()
if not IS_CONTROL:
    edit_config("shop-1", 'interfaces = ["lan0"]\n', "")
start_single_shop()
wait_until_connected()
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write('\n[[uplink]]\nname = "backup"\nkind = "lte"\ninterface = "lan0"\n')
run_shell("hub", f"cd d; '{BINARY}' policy push policy.toml")
time.sleep(3)

seconds = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 25)
is_lagging = "lagging: shop" in run_shell("hub", f"cd d; '{BINARY}' policy status || true")
report_verdict(
    seconds is not None and seconds < 3,
    f"first payment after {seconds} s (watched for 25 s); acknowledged: {not is_lagging}",
)
