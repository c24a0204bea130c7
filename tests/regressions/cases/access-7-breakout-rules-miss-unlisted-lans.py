"""With a [[breakout]] rule, only matching flows reach the internet, and none while the gateway is
stopped or has no confirmed policy. If the access table is removed from a stopped shop, nothing
passes between LANs.

Trigger: `[intercept]` has the default `interfaces` (all but the uplinks). Only guests have a
breakout rule. (a) The host boots: `nestgate guard` runs before the links are up, and the
gateway starts but reaches no hub. (b) The `[[uplink]]` has the default `interface` too, and the
gateway runs with the acknowledged policy. (c) That gateway stops, and the firewall is reloaded.
Expected: the till never reaches the internet, and no guest reaches the till. Failure: the till
does in (a) and (b), and the guest does in (c).
With CONTROL=1, `interfaces` lists both LANs.
"""

import signal
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, connect_nodes, run_shell, start_process
from harness.single_shop import (
    LAN_ADDRESS,
    PAYMENT_ENDPOINT,
    build_single_shop,
    edit_config,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, start_echo_server

SERVER, TILL = ("203.0.114.7", 443), (LAN_ADDRESS, 5900)
CONFIG = "--config d/shop-1/config.toml"
RULES = """
[[segment]]
name = "guests"
prefix_positions = [2]

[[breakout]]
from = ["guests"]

[[access]]
action = "deny"
from = ["guests"]
"""


def start_shop():
    return start_process("shop", BINARY, "shop", *CONFIG.split())


def stop_process(process):
    process.terminate()
    process.wait()


def reboot_shop_host():
    """Leaves the kernel as after a boot: the guard's unit runs before the network is up."""
    run_shell(
        "shop",
        f"""'{BINARY}' cleanup; for link in lan0 lan1 wan0; do ip link set $link down; done
        '{BINARY}' guard {CONFIG}
        for link in lan0 lan1 wan0; do ip link set $link up; done
        ip route add default via 198.51.100.254""",
    )


build_single_shop("--hub 192.0.2.1:7000 --service 10.0.0.0/16 --uplink fiber=wan0")
add_node("guest")
add_node("internet")
connect_nodes("guest", "eth0", "10.129.0.10", "shop", "lan1", "10.129.0.1")
connect_nodes("internet", "eth0", SERVER[0], "net", "internet0", "203.0.114.254")
# The carrier's router returns the answers, as a modem with NAT does.
run_shell("net", "ip route add 10.128.0.0/15 via 198.51.100.2")
edit_config(
    "shop-1", 'interfaces = ["lan0"]\n', 'interfaces = ["lan0", "lan1"]\n' if IS_CONTROL else ""
)
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24\n")
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(RULES)
run_on_hub("shops import shops.csv")
run_on_hub("policy push policy.toml")
gateways = start_single_shop()
wait_until_connected()
run_on_hub("policy status --wait 10s")
start_echo_server("internet", SERVER)
start_echo_server("lan", TILL)
assert is_echoed("guest", SERVER) and not is_echoed("lan", SERVER), (
    "set-up failed: the rules are not in force"
)

passes = {}
stop_process(gateways["shop-1"])
gateways["hub-1"].send_signal(signal.SIGSTOP)
reboot_shop_host()
shop = start_shop()
time.sleep(3)
passes["till to internet, before a hub answers"] = is_echoed("lan", SERVER)
stop_process(shop)
gateways["hub-1"].send_signal(signal.SIGCONT)

edit_config("shop-1", 'interface = "wan0"\n', "")
shop = start_shop()
assert wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 15) is not None, (
    "set-up failed: no tunnel after the restart"
)
time.sleep(2)
passes["till to internet, running"] = is_echoed("lan", SERVER)
stop_process(shop)
run_shell("shop", "nft flush ruleset")
passes["guest to till, after a flush"] = is_echoed("guest", TILL)
report_verdict(not any(passes.values()), f"denied connections that pass: {passes}")
