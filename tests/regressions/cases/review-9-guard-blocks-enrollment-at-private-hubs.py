"""A device can enroll with a new token while its guard is installed (docs/shops.md).

Trigger: the hubs have private addresses, as on MPLS or a private APN. A device has a configuration
that lists them, and no policy on its disk. Its guard runs, as at every boot. It then gets a new
token.
Expected: `enroll` succeeds, because the guard exempts known hubs.
Failure: "no hub completed the enrollment", with "No route to host" for each.
CONTROL=1 does not run the guard.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, launch_gateway, run_operator_command


def enroll_device(directory):
    status, output = run_operator_command("shops token shop-1")
    assert status == 0, f"set-up failed: {output}"
    Path(RUN_DIRECTORY, "d/token").write_text(max(output.split(), key=len))
    options = "--token-file token --uplink fiber=wan0 --lan lan0"
    return run_operator_command(f"enroll {directory} {options}", "shop-1")


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
for gateway in "hub-1", "hub-2", "connector-1":
    launch_gateway(gateway)
time.sleep(3)
assert enroll_device("first")[0] == 0, "set-up failed: no first enrollment"
if not IS_CONTROL:
    status, output = run_operator_command("guard --config first/config.toml", "shop-1")
    assert status == 0, f"set-up failed: {output}"
status, output = enroll_device("second")
report_verdict(status == 0, f"status {status}, {output[:200]!r}")
