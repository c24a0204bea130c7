"""With a [[breakout]] rule, nothing on the internet can open a flow to a LAN, also not through the
host's own port forwards, and a push ends the flows that it denies.

Trigger: the policy has a breakout rule for the guests only. A host on the internet sends UDP to
a till (a) through a port forward of the shop's host, (b) to the till's own address, routed to
the uplink as a public IPv6 prefix is, and (c) in a flow that the till had opened through the
host's own NAT before the push.
Expected: the till receives nothing. Failure: it receives every datagram.
With CONTROL=1, the host has no port forward and no NAT, and the carrier has no route to the
LAN.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, connect_nodes, enter_namespace, run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    build_single_shop,
    edit_config,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_echo_server

GUEST, SERVER, UPLINK = "10.129.0.10", "203.0.114.7", "198.51.100.2"
TILL_IPV6 = "2001:db8:5::10"
BREAKOUT_RULE = """
[[segment]]
name = "guests"
prefix_positions = [2]

[[breakout]]
from = ["guests"]
"""
HOST_NAT = f"""nft -f - <<END
table ip host {{
  chain inbound {{ type nat hook prerouting priority dstnat;
    iifname wan0 udp dport 6000 dnat to {LAN_ADDRESS}; }}
  chain outbound {{ type nat hook postrouting priority srcnat; oifname wan0 masquerade; }}
}}
END"""


def open_ipv6_socket(node, address):
    with enter_namespace(node):
        result = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    result.bind(address)
    return result


def count_deliveries(sender, destination, receiver):
    for _ in range(20):
        sender.sendto(b"from the internet", destination)
        time.sleep(0.02)
    time.sleep(0.3)
    count = 0
    receiver.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while receiver.recv(2048):
            count += 1
    return count


build_single_shop()
add_node("guest")
add_node("internet")
connect_nodes("guest", "eth0", GUEST, "shop", "lan1", "10.129.0.1")
connect_nodes("internet", "eth0", SERVER, "net", "internet0", "203.0.114.254")
run_shell(
    "net",
    "sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add 2001:db8:1::1/64 dev shop0; ip addr add"
    " 2001:db8:2::1/64 dev internet0",
)
run_shell(
    "internet", "ip addr add 2001:db8:2::7/64 dev eth0; ip route add default via 2001:db8:2::1"
)
run_shell(
    "shop",
    "sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add 2001:db8:1::2/64 dev wan0; "
    "ip addr add 2001:db8:5::1/64 dev lan0; ip route add default via 2001:db8:1::1",
)
run_shell("lan", f"ip addr add {TILL_IPV6}/64 dev eth0; ip route add default via 2001:db8:5::1")
if not IS_CONTROL:
    run_shell("shop", HOST_NAT)
    run_shell("net", "ip route add 2001:db8:5::/64 via 2001:db8:1::2")
edit_config("shop-1", '["lan0"]', '["lan0", "lan1"]')
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24 2001:db8:5::/64\n")
run_on_hub("shops import shops.csv")
start_single_shop()
wait_until_connected()

start_echo_server("internet", (SERVER, 443))
server, till = (
    open_socket("internet", bind=(SERVER, 7000), timeout=2),
    open_socket("lan", bind=(LAN_ADDRESS, 7001)),
)
till.sendto(b"subscribe", (SERVER, 7000))
till_address = server.recvfrom(2048)[1]
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(BREAKOUT_RULE)
run_on_hub("policy push policy.toml")
run_on_hub("policy status --wait 10s")
assert wait_until(lambda: is_echoed("guest", (SERVER, 443)), 5) is not None, (
    "set-up failed: no breakout"
)
assert not is_echoed("lan", (SERVER, 443)), "set-up failed: the till has breakout"

counts = {
    "port forward": count_deliveries(
        open_socket("internet"), (UPLINK, 6000), open_socket("lan", bind=(LAN_ADDRESS, 6000))
    ),
    "IPv6 address": count_deliveries(
        open_ipv6_socket("internet", ("::", 0)),
        (TILL_IPV6, 6001),
        open_ipv6_socket("lan", (TILL_IPV6, 6001)),
    ),
    "flow from before the push": count_deliveries(server, till_address, till),
}
report_verdict(
    not any(counts.values()), f"of 20 datagrams from the internet, the till received {counts}"
)
