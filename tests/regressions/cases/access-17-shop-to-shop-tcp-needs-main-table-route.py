"""A flow between shops that the rules allow for both is carried, as `explain` says.

Trigger: the shops have IPv6 prefixes, and an access rule connects them. The connector reaches
the hubs over IPv4, so its host has no IPv6 default route.
Expected: TCP passes between the shops, as UDP does.
Failure: connect() fails with ENETUNREACH, because the connector's socket looks the second shop
up in the main table.
With CONTROL=1, the connector's host has an IPv6 default route, which no packet uses.
"""

import contextlib
import socket
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, connect_nodes, enter_namespace, run_shell, start_process
from harness.single_shop import (
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)

PEER = ("fd02::10", 9000)
ALLOW_RULE = """
[[segment]]
name = "phones"

[[access]]
action = "allow"
from = ["phones"]
to = ["phones"]
"""


def open_socket(node, kind):
    with enter_namespace(node):
        result = socket.socket(socket.AF_INET6, kind)
    result.settimeout(3)
    return result


def is_datagram_delivered(receiver):
    with contextlib.suppress(OSError):
        open_socket("lan", socket.SOCK_DGRAM).sendto(b"datagram", PEER)
        return bool(receiver.recv(64))
    return False


build_single_shop("--hub 192.0.2.1:7000 --service 10.0.0.0/16 --uplink fiber=wan0 --shops 2")
add_node("shop2")
add_node("lan2")
connect_nodes("lan2", "eth0", "10.128.1.10", "shop2", "lan0", "10.128.1.1")
connect_nodes("shop2", "wan0", "198.51.101.2", "net", "shop2", "198.51.101.254")
for shop, lan, prefix in ("shop", "lan", "fd01::"), ("shop2", "lan2", "fd02::"):
    run_shell(shop, f"sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add {prefix}1/64 dev lan0")
    run_shell(lan, f"ip addr add {prefix}10/64 dev eth0; ip route add default via {prefix}1")
run_shell(
    "dc",
    "sysctl -qw net.ipv6.conf.all.forwarding=1"
    + ("; ip -6 route add default dev eth0" if IS_CONTROL else ""),
)
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write(
        "name,prefixes\nshop-1,10.128.0.0/24 fd01::/64\nshop-2,10.128.1.0/24 fd02::/64\n"
    )
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(ALLOW_RULE)
run_on_hub("shops import shops.csv")
run_on_hub("policy push policy.toml")
start_single_shop()
start_process("shop2", BINARY, "shop", "--config", "d/shop-2/config.toml")
wait_until_connected()
print(run_on_hub(f"explain --from fd01::10 --to '[{PEER[0]}]:{PEER[1]}'"))

receiver, listener = open_socket("lan2", socket.SOCK_DGRAM), open_socket("lan2", socket.SOCK_STREAM)
receiver.bind(PEER)
listener.bind(PEER)
listener.listen()
assert wait_until(lambda: is_datagram_delivered(receiver), 15) is not None, (
    "set-up failed: no UDP between the shops"
)
try:
    open_socket("lan", socket.SOCK_STREAM).connect(PEER)
except OSError as error:
    report_verdict(False, f"UDP passes, and the allowed TCP connection fails: {error}")
report_verdict(True, "UDP and TCP pass")
