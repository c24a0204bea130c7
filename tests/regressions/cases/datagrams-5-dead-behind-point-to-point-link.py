"""Real-time datagrams reach a server that the connector reaches through a point-to-point
interface.

Trigger: the connector's route to the server leads through an interface with IFF_POINTOPOINT, as
WireGuard, OpenVPN, GRE, IPIP, VTI and PPP have. Here it is a pair of TUN devices. A phone sends
200 datagrams in 4 s.
Expected: they arrive, as TCP and routed UDP do.
Failure: none arrives. The connector waits for an ARP entry that the kernel never creates on
such an interface.
CONTROL=1 sends the same datagrams to a port that is routed, not real-time.
"""

import contextlib
import fcntl
import os
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

SERVER = (SERVER_ADDRESS, 30000 if IS_CONTROL else 15000)
DATAGRAM_COUNT, MIN_DELIVERED_COUNT = 200, 150
TUNSETIFF, IFF_TUN, IFF_NO_PI, SO_RCVBUFFORCE = 0x400454CA, 0x1, 0x1000, 33


def create_tun_device(node):
    with enter_namespace(node):
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"vpn0", IFF_TUN | IFF_NO_PI))
    return descriptor


def copy_packets(source, destination):
    while True:
        os.write(destination, os.read(source, 65536))


def replace_server_link():
    """Replaces the Ethernet link from the connector to the server with a point-to-point link."""
    connector_end, server_end = create_tun_device("dc"), create_tun_device("app")
    run_shell("dc", "ip link del app0; ip addr add 10.0.5.1/24 dev vpn0; ip link set vpn0 up")
    run_shell(
        "app",
        f"ip addr add {SERVER_ADDRESS}/24 dev vpn0; ip link set vpn0 up; ip route add default dev"
        " vpn0",
    )
    start_socket_thread(copy_packets, connector_end, server_end)
    start_socket_thread(copy_packets, server_end, connector_end)


build_single_shop()
replace_server_link()
start_single_shop()
wait_until_connected()  # TCP works through the link.
phone, server = open_socket("lan"), open_socket("app", bind=SERVER, timeout=0.5)
server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20)
for _ in range(DATAGRAM_COUNT):
    phone.sendto(bytes(172), SERVER)
    time.sleep(0.02)
delivered_count = 0
with contextlib.suppress(TimeoutError):
    while server.recv(200):
        delivered_count += 1
report_verdict(
    delivered_count >= MIN_DELIVERED_COUNT,
    f"{delivered_count} of {DATAGRAM_COUNT} datagrams delivered",
)
