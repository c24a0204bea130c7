"""A shop never acts on a version older than one that it has acknowledged, and no breakout passes
without a confirmed policy.

Trigger: the administrator saves the host's firewall with `nft list ruleset`, which includes the
gateway's tables. Later the shop acknowledges a version that denies the guests. At the next
boot, nftables.service loads the saved file before `nestgate guard` runs, as the units order it,
and the gateway starts but reaches no hub.
Expected: the guest does not reach the till, and the till does not reach the internet.
Failure: the guard and the gateway keep the old table and install no routing rule, so both
connections pass.
With CONTROL=1, the saved file has only the host's own table.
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

SERVER, TILL = ("203.0.114.7", 443), (LAN_ADDRESS, 5900)
CONFIG = "--config d/shop-1/config.toml"
BREAKOUT_RULE = """
[[segment]]
name = "guests"
prefix_positions = [2]

[[breakout]]
from = ["guests"]
"""
DENY_RULE = """
[[access]]
action = "deny"
from = ["guests"]
"""


def probe_denied_flows():
    return {"guest to till": is_echoed("guest", TILL), "till to internet": is_echoed("lan", SERVER)}


build_single_shop("--hub 192.0.2.1:7000 --service 10.0.0.0/16 --uplink fiber=wan0")
add_node("guest")
add_node("internet")
connect_nodes("guest", "eth0", "10.129.0.10", "shop", "lan1", "10.129.0.1")
connect_nodes("internet", "eth0", SERVER[0], "net", "internet0", "203.0.114.254")
# The carrier's router returns the answers, as a modem with NAT does.
run_shell("net", "ip route add 10.128.0.0/15 via 198.51.100.2")
run_shell("shop", "nft add table inet filter")
edit_config("shop-1", '["lan0"]', '["lan0", "lan1"]')
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24\n")
run_on_hub("shops import shops.csv")
gateways = start_single_shop()
wait_until_connected()
start_echo_server("internet", SERVER)
start_echo_server("lan", TILL)
extend_policy(BREAKOUT_RULE)
run_shell("shop", f"nft list {'table inet filter' if IS_CONTROL else 'ruleset'} > nftables.conf")
extend_policy(DENY_RULE)
assert not any(probe_denied_flows().values()), "set-up failed: the rules are not in force"

gateways["shop-1"].terminate()
gateways["shop-1"].wait()
gateways["hub-1"].send_signal(signal.SIGSTOP)
run_shell(
    "shop",
    f"'{BINARY}' cleanup; nft flush ruleset; nft -f nftables.conf; '{BINARY}' guard {CONFIG}",
)
start_process("shop", BINARY, "shop", *CONFIG.split())
time.sleep(5)
passes = probe_denied_flows()
report_verdict(
    not any(passes.values()), f"denied connections that pass 5 s after the boot: {passes}"
)
