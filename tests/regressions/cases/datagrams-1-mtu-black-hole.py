"""Real-time datagrams pass a link with MTU 1,400 behind the far gateway, as through routers.

Trigger: the server is one router behind the connector, on a link with MTU 1,400 (a VPN, VXLAN
or cloud network). A client sends 50 real-time datagrams with 1,400 bytes of payload, over IPv4
without DF, and then over IPv6.
Expected: they arrive in fragments. IPv6 may lose the first few to path MTU discovery.
Failure: none arrives, however long the flow lasts, and the IPv4 sender gets no error. The
connector joins the fragments, and sends each datagram with DF and the MTU of its own interface.
CONTROL=1 sends the same datagrams to a port that is routed, not real-time.
"""

import contextlib
import socket
import time

from harness.case import BINARY, IS_CONTROL, report_verdict, wait_until
from harness.nodes import add_node, connect_nodes, enter_namespace, run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)

LAN_V6, SERVER_V4, SERVER_V6 = "fd00:128::10", "10.0.6.7", "fd00:5:0:6::7"
PORT = 30000 if IS_CONTROL else 15000
DATAGRAM_COUNT, PAYLOAD_LENGTH, MIN_DELIVERED_COUNT = 50, 1400, 40
IP_MTU_DISCOVER, IP_PMTUDISC_DONT, IP_RECVERR, IPV6_RECVERR = 10, 0, 11, 25


def build_topology():
    """lan - shop ... connector - app (a router) - server, with MTU 1,400 on the last link."""
    build_single_shop(
        "--hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 --service fd00:5::/48"
        " --uplink fiber=wan0"
    )
    add_node("server")
    connect_nodes("server", "eth0", SERVER_V4, "app", "server0", "10.0.6.1")
    for node in "shop", "dc", "app":
        run_shell(node, "sysctl -qw net.ipv6.conf.all.forwarding=1")
    run_shell(
        "lan", f"ip addr add {LAN_V6}/64 dev eth0 nodad; ip -6 route add default via fd00:128::1"
    )
    run_shell("shop", "ip addr add fd00:128::1/64 dev lan0 nodad")
    run_shell(
        "dc",
        f"ip addr add fd00:5::1/64 dev app0 nodad; ip route add 10.0.6.0/24 via {SERVER_ADDRESS}; "
        "ip route add fd00:5:0:6::/64 via fd00:5::7",
    )
    run_shell(
        "app",
        "ip addr add fd00:5::7/64 dev eth0 nodad; ip -6 route add default via fd00:5::1; "
        "ip link set server0 mtu 1400; ip addr add fd00:5:0:6::1/64 dev server0 nodad",
    )
    run_shell(
        "server",
        f"ip link set eth0 mtu 1400; ip addr add {SERVER_V6}/64 dev eth0 nodad; "
        "ip -6 route add default via fd00:5:0:6::1",
    )
    run_shell(
        "hub",
        f"cd d; sed -i 's|10.128.0.0/24|& fd00:128::/64|' shops.csv; '{BINARY}' shops import"
        " shops.csv",
    )


def count_messages(udp_socket, flags=0):
    count = 0
    for _ in range(1000):
        with contextlib.suppress(OSError):
            udp_socket.recv(65536, flags | socket.MSG_DONTWAIT)
            count += 1
    return count


def send_datagrams(client, destination, count, length):
    for _ in range(count):
        for _ in range(3):  # A pending ICMP error fails one call.
            with contextlib.suppress(OSError):
                client.sendto(bytes(length), destination)
                break
        time.sleep(0.02)


def measure_flow(family, server_address):
    """Returns the numbers of delivered datagrams and of ICMP errors."""
    with enter_namespace("lan"):
        client = socket.socket(family, socket.SOCK_DGRAM)
    with enter_namespace("server"):
        server = socket.socket(family, socket.SOCK_DGRAM)
    server.setsockopt(socket.SOL_SOCKET, 33, 4 << 20)  # SO_RCVBUFFORCE
    server.bind((server_address, PORT))
    if family == socket.AF_INET:
        client.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT)
        client.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
    else:
        client.setsockopt(socket.IPPROTO_IPV6, IPV6_RECVERR, 1)

    def is_small_datagram_delivered():
        send_datagrams(client, (server_address, PORT), 5, 1000)
        return count_messages(server) > 0

    assert wait_until(is_small_datagram_delivered, 15) is not None, (
        "set-up failed: no 1,000-byte datagram arrives"
    )
    time.sleep(2)
    count_messages(server)
    count_messages(client, socket.MSG_ERRQUEUE)
    send_datagrams(client, (server_address, PORT), DATAGRAM_COUNT, PAYLOAD_LENGTH)
    time.sleep(2.5)
    return count_messages(server), count_messages(client, socket.MSG_ERRQUEUE)


build_topology()
start_single_shop()
wait_until_connected()
results = {
    "IPv4": measure_flow(socket.AF_INET, SERVER_V4),
    "IPv6": measure_flow(socket.AF_INET6, SERVER_V6),
}
report_verdict(
    all(delivered_count >= MIN_DELIVERED_COUNT for delivered_count, _ in results.values()),
    "; ".join(
        f"{name}: {delivered_count} of {DATAGRAM_COUNT} delivered, {error_count} ICMP errors"
        for name, (delivered_count, error_count) in results.items()
    ),
)
