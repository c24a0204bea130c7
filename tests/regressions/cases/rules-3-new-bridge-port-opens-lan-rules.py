"""Access rules apply to what a shop's gateway routes between two prefixes on one bridge.

Trigger: the LAN is a bridge with isolated ports, and a rule denies all flows that guests open. A
port with a lower Ethernet address joins, such as a Wi-Fi interface, and the bridge takes that
address. The devices' ARP caches still have the previous one, which a port keeps.
Expected: the guest cannot reach the till.
Failure: the kernel routes the guest's packets, and the access table takes them for bridged ones.
CONTROL=1 gives the new port a higher address, so the bridge keeps its own.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node, connect_nodes, run_shell
from harness.segmented_shop import GUEST_ADDRESS, GUEST_SEGMENT, is_secret_seen
from harness.single_shop import (
    LAN_ADDRESS,
    build_single_shop,
    edit_config,
    extend_policy,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_echo_server

TILL = (LAN_ADDRESS, 5900)


def add_bridge_port(port, first_byte):
    run_shell(
        "shop",
        f"ip addr flush dev {port}; ip link set {port} address {first_byte}:00:00:00:00:01 up; "
        f"ip link set {port} master br0; bridge link set dev {port} isolated on",
    )


def probe_till():
    return {
        "datagram": is_secret_seen(open_socket("guest"), TILL, "lan", "eth0"),
        "connection": is_echoed("guest", TILL, timeout=0.5),
    }


build_single_shop()
add_node("guest")
connect_nodes("guest", "eth0", GUEST_ADDRESS, "shop", "lan1", "10.129.0.1")
run_shell("shop", "ip link add br0 up type bridge; ip link add wlan0 type veth peer name radio0")
add_bridge_port("lan0", "62")
add_bridge_port("lan1", "42")
run_shell("shop", "ip addr add 10.128.0.1/24 dev br0; ip addr add 10.129.0.1/24 dev br0")
edit_config("shop-1", '["lan0"]', '["br0"]')
Path(RUN_DIRECTORY, "d/shops.csv").write_text("name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24\n")
run_on_hub("shops import shops.csv")
start_single_shop()
wait_until_connected()
start_echo_server("lan", TILL)
assert all(probe_till().values()), "set-up failed: the gateway does not route between the prefixes"
extend_policy(GUEST_SEGMENT + '[[access]]\naction = "deny"\nfrom = ["guests"]\n')
assert not any(probe_till().values()), "set-up failed: the rule is not applied"

add_bridge_port("wlan0", "82" if IS_CONTROL else "22")
time.sleep(2)
results = probe_till()
report_verdict(not any(results.values()), f"the denied guest reaches the till: {results}")
