"""Fragmented IPv6 datagrams reach a LAN whose MTU is under 1,400, through any connector of a pool.

Trigger: the shop's LAN has MTU 1,280, and a server's routed datagrams of 3,000 bytes enter the
connector that does not own the shop. CONTROL=1 routes them to the owner.
Expected: they arrive once the server has learned the MTU.
Failure: the owner reassembles the passed fragments and cuts new ones of 1,400 bytes, so each
draws a packet-too-big error, whatever size the server uses.
"""

import contextlib
import socket

from harness import cluster
from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import enter_namespace, run_shell

DEVICE, PAYLOAD = ("fd00:128::10", 9001), bytes(range(250)) * 12


def open_ipv6_socket(node):
    with enter_namespace(node):
        result = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    result.settimeout(0.2)
    return result


def is_delivered():
    with contextlib.suppress(OSError):
        server.sendto(PAYLOAD, DEVICE)
        return device.recv(4000) == PAYLOAD
    return False


cluster.build_topology(1, 2, 2, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
for node, interface, address, route in [
    ("lan-1", "eth0", DEVICE[0], "default via fd00:128::1"),
    ("shop-1", "lan0", "fd00:128::1", ""),
    ("app", "eth0", "fd00:5::10", "default via fd00:5::1"),
    ("rt", "app0", "fd00:5::1", ""),
    *(("rt", f"dc{it}", f"fd00:1{it}::1", "") for it in (1, 2)),
    *(
        (f"connector-{it}", "app0", f"fd00:1{it}::2", f"fd00:5::/64 via fd00:1{it}::1")
        for it in (1, 2)
    ),
]:
    run_shell(node, "sysctl -qw net.ipv6.conf.all.forwarding=1")
    run_shell(node, f"ip addr add {address}/64 dev {interface} nodad")
    run_shell(node, route and f"ip -6 route add {route}")
run_shell("shop-1", "ip link set lan0 mtu 1280")
run_shell(
    "net", """sed -i 's|"10.0.0.0/16"|&, "fd00:5::/64"|' d/policy.toml d/shop-1/config.toml"""
)
run_shell("net", "sed -i 's|10.128.0.0/24|& fd00:128::/64|' d/shops.csv")
for command in "shops import shops.csv", "policy push policy.toml":
    exit_status, output = cluster.run_operator_command(command)
    assert exit_status == 0, output
cluster.launch_cluster()
owner = cluster.find_preferred_connector(1)
next_hop = owner if IS_CONTROL else 3 - owner
run_shell("rt", f"ip -6 route add fd00:128::/64 via fd00:1{next_hop}::2")
server, device = open_ipv6_socket("app"), open_ipv6_socket("lan-1")
device.bind(DEVICE)
# The device opens the flow, so that the owner has it.
server.bind(("fd00:5::10", 9001))
server.settimeout(5)
device.sendto(b"query", server.getsockname())
server.recv(100)
delay_s = wait_until(is_delivered, 8)
report_verdict(delay_s is not None, f"seconds until a datagram arrived: {delay_s}")
