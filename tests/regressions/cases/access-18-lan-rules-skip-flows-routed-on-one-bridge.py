"""Access rules apply to what a shop's gateway routes between its own prefixes.

Trigger: the LAN is a bridge with two prefixes. Its ports are isolated, so guests and tills
reach each other only through the gateway. A rule denies all flows that guests open.
Expected: the guest cannot connect to the till, as `explain` says. Failure: it connects.
With CONTROL=1, the guests' port is a routed interface of its own.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, connect_nodes, run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    build_single_shop,
    edit_config,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, start_echo_server

GUEST, TILL = "10.129.0.10", (LAN_ADDRESS, 5900)
RULES = """
[[segment]]
name = "guests"
prefix_positions = [2]

[[access]]
action = "deny"
from = ["guests"]
"""


def add_bridge_port(port, address):
    run_shell(
        "shop",
        f"ip addr flush dev {port}; ip link set {port} master br0; bridge link set dev {port}"
        f" isolated on; ip addr add {address}/24 dev br0",
    )


build_single_shop()
add_node("guest")
connect_nodes("guest", "eth0", GUEST, "shop", "lan1", "10.129.0.1")
run_shell("shop", "ip link add br0 type bridge; ip link set br0 up")
add_bridge_port("lan0", "10.128.0.1")
if not IS_CONTROL:
    add_bridge_port("lan1", "10.129.0.1")
edit_config("shop-1", '["lan0"]', '["br0", "lan1"]' if IS_CONTROL else '["br0"]')
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24\n")
run_on_hub("shops import shops.csv")
start_single_shop()
wait_until_connected()
start_echo_server("lan", TILL)
assert is_echoed("guest", TILL), "set-up failed: the gateway does not route between the prefixes"
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(RULES)
run_on_hub("policy push policy.toml")
run_on_hub("policy status --wait 10s")
print(run_on_hub(f"explain --from {GUEST} --to {LAN_ADDRESS}:{TILL[1]} || true"))
is_connected = is_echoed("guest", TILL)

# Frames that the bridge forwards itself are not routed, also if they pass its firewall.
add_node("neighbor")
connect_nodes("neighbor", "eth0", "10.129.0.11", "shop", "lan2", "10.129.0.2")
is_bridged = True
if not IS_CONTROL:
    run_shell(
        "shop",
        "ip addr flush dev lan2; ip link set lan2 master br0;"
        " sysctl -qew net.bridge.bridge-nf-call-iptables=1",
    )
    start_echo_server("neighbor", ("10.129.0.11", 5900))
    is_bridged = wait_until(lambda: is_echoed("guest", ("10.129.0.11", 5900)), 5) is not None
report_verdict(
    not is_connected and is_bridged,
    f"the denied guest connects to the till: {is_connected}; to its neighbor: {is_bridged}",
)
