"""No version older than an acknowledged one is acted on, also after a restart with an old disk.

Trigger: the shop acknowledges a version that denies the guests. Its state directory is then
restored from a copy made before that version, and its host boots while no hub answers. The
store is intact.
Expected: a guest cannot connect to a till, as with an empty disk.
Failure: the guard and the gateway put the old version's rules in force without a confirmation,
and the guest connects.
With CONTROL=1, the state directory is not restored.
"""

import signal
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node, connect_nodes, run_shell, start_process
from harness.single_shop import (
    LAN_ADDRESS,
    build_single_shop,
    edit_config,
    extend_policy,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, start_echo_server

TILL = (LAN_ADDRESS, 5900)
CONFIG = "--config d/shop-1/config.toml"
SEGMENT = """
[[segment]]
name = "guests"
prefix_positions = [2]
"""
DENY_RULE = """
[[access]]
action = "deny"
from = ["guests"]
"""


build_single_shop("--hub 192.0.2.1:7000 --service 10.0.0.0/16 --uplink fiber=wan0")
add_node("guest")
connect_nodes("guest", "eth0", "10.129.0.10", "shop", "lan1", "10.129.0.1")
edit_config("shop-1", '["lan0"]', '["lan0", "lan1"]')
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24\n")
run_on_hub("shops import shops.csv")
gateways = start_single_shop()
wait_until_connected()
start_echo_server("lan", TILL)
extend_policy(SEGMENT + DENY_RULE + "ports = [23]\n")
run_shell("shop", "cp -a d/shop-1/state state-copy")
extend_policy(DENY_RULE)
assert not is_echoed("guest", TILL), "set-up failed: the rule is not in force"

gateways["shop-1"].terminate()
gateways["shop-1"].wait()
gateways["hub-1"].send_signal(signal.SIGSTOP)
if not IS_CONTROL:
    run_shell("shop", "rm -r d/shop-1/state; mv state-copy d/shop-1/state")
run_shell("shop", f"'{BINARY}' cleanup; '{BINARY}' guard {CONFIG}")
start_process("shop", BINARY, "shop", *CONFIG.split())
time.sleep(5)
is_connected = is_echoed("guest", TILL)
report_verdict(
    not is_connected, f"5 s after the start, the guest connects to the till: {is_connected}"
)
