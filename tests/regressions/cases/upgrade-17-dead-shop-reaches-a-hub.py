"""A shop that reaches no hub is `offline`, and path states are true.

Trigger: a shop loses power. Its active hub is then restarted, as in a rolling upgrade.
Expected: the fleet status still says `offline`.
Failure: it says `failing`, "reaches a hub, but is active on none", because the standby hub
lists the dead shop's path as `up`.
CONTROL=1 leaves the hub's restart out.
"""

import atexit
import json
import time

from harness.case import BINARY, IS_CONTROL, kill_children, report_verdict, wait_until
from harness.cluster import run_operator_command
from harness.nodes import set_node_cut, start_process
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected


def get_shop_status():
    return json.loads(
        run_operator_command("status --fleet operator.toml --worst 1 --json", "hub")[1]
    )[0]


build_single_shop(
    "--hub 192.0.2.1:7000 --private-ip 192.0.2.1 --hub 192.0.2.1:7100 --private-ip 192.0.2.1 "
    "--service 10.0.0.0/16 --uplink fiber=wan0"
)
atexit.register(kill_children)
processes = start_single_shop()
wait_until_connected()
time.sleep(5)
active_hub = get_shop_status()["hub"]
set_node_cut("shop", "wan0")
processes["shop-1"].kill()
assert wait_until(lambda: get_shop_status()["level"] == "offline", 20) is not None, (
    "set-up failed: not offline"
)
if not IS_CONTROL:
    processes[active_hub].terminate()
    processes[active_hub].wait()
    start_process("hub", BINARY, "hub", "--config", f"d/{active_hub}/config.toml")
time.sleep(3)
wait_until(lambda: get_shop_status()["level"] == "offline", 70)
level = get_shop_status()["level"]
report_verdict(level == "offline", f"the shop without power is {level}")
