"""`nestgate history` has each change of a shop's health.

Trigger: a shop is reloaded with `nestgate upgrade`. Some time later its only uplink fails.
Expected: the history has "shop health changed health=offline", as the fleet status says and the
hub has logged.
Failure: the command drops that event, so the last line for the offline shop is
"health=healthy".
CONTROL=1 leaves the reload out.
"""

import atexit
import json
import time

from harness.case import IS_CONTROL, kill_children, report_verdict, wait_until
from harness.cluster import run_operator_command
from harness.nodes import set_node_cut
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected


def list_health_changes():
    exit_status, output = run_operator_command("history shop-1 --json", "hub")
    assert exit_status == 0, output
    return [
        event["fields"]["health"]
        for event in json.loads(output)
        if event["message"] == "shop health changed"
    ]


build_single_shop(
    "--hub 192.0.2.1:7000 --private-ip 192.0.2.1 --service 10.0.0.0/16 --uplink fiber=wan0"
)
atexit.register(kill_children)
start_single_shop()
wait_until_connected()
if not IS_CONTROL:
    exit_status, output = run_operator_command("upgrade --config shop-1/config.toml", "shop")
    assert exit_status == 0, output
time.sleep(8)
assert list_health_changes()[-1] == "healthy", "set-up failed: the shop is not healthy"

set_node_cut("shop", "wan0")


def is_offline():
    return "1 offline" in run_operator_command("status --fleet operator.toml", "hub")[1]


assert wait_until(is_offline, 20) is not None, (
    "set-up failed: the fleet status does not show the outage"
)
wait_until(lambda: list_health_changes()[-1] == "offline", 10)
changes = list_health_changes()
report_verdict(
    changes[-1] == "offline",
    f"the fleet status says offline; health changes in the history: {changes}",
)
