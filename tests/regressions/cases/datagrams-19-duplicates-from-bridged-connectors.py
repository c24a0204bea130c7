"""Real-time datagrams are never duplicated.

Trigger: two connectors share a data-centre switch. On each host that interface is a Linux
bridge, with the default bridge-nf-call-iptables=1. A server streams to a shop through connector
1. The switch then forgets its MAC table, as after a spanning-tree change or by ageing, and
floods the stream to both connectors.
Expected: connector 2 ignores frames for another MAC address, and each datagram arrives once.
Failure: both connectors carry each flooded datagram, and the phone receives it twice.
CONTROL=1 leaves the connectors' bridges out. The switch floods as before.
"""

import contextlib
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, route_to_connectors
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket

PHONE, DATAGRAM_COUNT, SO_RCVBUFFORCE = (get_lan_address(1), 16000), 300, 33


def join_connectors_with_switch():
    """Replaces the router's two links with one switch."""
    run_shell(
        "rt",
        "sysctl -qw net.bridge.bridge-nf-call-iptables=0; ip link add switch0 type bridge; ip link"
        " set switch0 up",
    )
    for index in 1, 2:
        run_shell(
            "rt",
            f"ip addr flush dev dc{index}; ip link set dc{index} master switch0; "
            f"ip addr add 10.0.{10 + index}.1/24 dev switch0",
        )
    route_to_connectors([1])


def move_interface_to_bridge(index):
    run_shell(
        f"connector-{index}",
        "sysctl -qw net.bridge.bridge-nf-call-iptables=1; ip addr flush dev app0; ip link add br0"
        " type bridge; ip link set app0 master br0; ip link set br0 up; ip addr add"
        f" 10.0.{10 + index}.2/24 dev br0; ip route add 10.0.0.0/16 via 10.0.{10 + index}.1",
    )


build_topology(
    shop_count=1,
    hub_count=2,
    connector_count=2,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=1,
)
join_connectors_with_switch()
if not IS_CONTROL:
    move_interface_to_bridge(1)
    move_interface_to_bridge(2)
launch_cluster()
server, phone = (
    open_socket("app", bind=(SERVER_ADDRESS, 15000)),
    open_socket("lan-1", bind=PHONE, timeout=1),
)
phone.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20)
for number in range(DATAGRAM_COUNT):
    if number == DATAGRAM_COUNT // 3:
        run_shell("rt", "ip link set switch0 type bridge fdb_flush")
    server.sendto(struct.pack("I", number) + bytes(168), PHONE)
    time.sleep(0.02)
numbers = []
with contextlib.suppress(TimeoutError):
    while True:
        numbers.append(struct.unpack_from("I", phone.recv(200))[0])
assert len(set(numbers)) > DATAGRAM_COUNT // 2, "set-up failed: the stream did not arrive"
duplicate_count = len(numbers) - len(set(numbers))
report_verdict(
    duplicate_count == 0, f"{duplicate_count} of {DATAGRAM_COUNT} datagrams arrived twice"
)
