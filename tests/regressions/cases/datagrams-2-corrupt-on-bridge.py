"""Real-time datagrams from a bridged LAN arrive intact.

Trigger: the shop's LAN interface is a Linux bridge. A client sends 1. ten datagrams of 1,200
bytes in one call with UDP_SEGMENT (GSO), as QUIC and WebRTC stacks do; 2. one datagram of
65,507 bytes; 3. one datagram with a flipped bit, whose UDP checksum is therefore wrong.
Expected: 1 and 2 arrive as sent. The server's application never receives 3.
Failure: 1 arrives as one datagram of 12,000 bytes, 2 arrives truncated to 65,503 bytes, and 3
arrives with the flipped bit under a new, valid checksum. The sender gets no error.
CONTROL=1 leaves the bridge out.
"""

import contextlib
import os
import socket
import struct

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

SERVER, CLIENT_PORT = (SERVER_ADDRESS, 15000), 16000
UDP_SEGMENT, SO_RCVBUFFORCE = 103, 33


def move_lan_to_bridge():
    run_shell(
        "shop",
        "ip addr flush dev lan0; ip link set lan0 down; ip link set lan0 name port0; "
        "ip link add lan0 type bridge; ip link set port0 master lan0 up; "
        "ip addr add 10.128.0.1/24 dev lan0; ip link set lan0 up",
    )


def receive_all():
    """Returns the datagrams that arrive until 0.5 s pass without one."""
    datagrams = []
    with contextlib.suppress(TimeoutError):
        while True:
            datagrams.append(server.recv(70000))
    return datagrams


def repeat_until_received(send):
    """Real-time datagrams may be dropped, so this calls send() up to five times."""
    for _ in range(5):
        send()
        if datagrams := receive_all():
            return datagrams
    return []


def build_udp_datagram(payload):
    """Returns the UDP header, with a valid checksum, and `payload`, which has an even length."""
    length = 8 + len(payload)
    header = struct.pack("!HHH", CLIENT_PORT, SERVER[1], length)
    data = (
        socket.inet_aton(LAN_ADDRESS)
        + socket.inet_aton(SERVER_ADDRESS)
        + struct.pack("!HH", 17, length)
        + header
        + payload
    )
    checksum = 0xFFFF - sum(struct.unpack(f"!{len(data) // 2}H", data)) % 0xFFFF
    return header + struct.pack("!H", checksum) + payload


build_single_shop()
if not IS_CONTROL:
    move_lan_to_bridge()
start_single_shop()
wait_until_connected()
client, server = (
    open_socket("lan", bind=(LAN_ADDRESS, CLIENT_PORT)),
    open_socket("app", bind=SERVER, timeout=0.5),
)
server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20)
with enter_namespace("lan"):
    raw_client = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
valid_datagram = build_udp_datagram(b"amount=00100")
assert repeat_until_received(lambda: raw_client.sendto(valid_datagram, (SERVER_ADDRESS, 0))), (
    "set-up failed: no datagram arrives"
)
failures = []

segments = [os.urandom(1200) for _ in range(10)]
segment_size = [(socket.IPPROTO_UDP, UDP_SEGMENT, struct.pack("H", 1200))]
received = repeat_until_received(
    lambda: client.sendmsg([b"".join(segments)], segment_size, 0, SERVER)
)
if not received or any(datagram not in segments for datagram in received):
    failures.append(
        f"10 GSO segments of 1200 bytes arrived with lengths {list(map(len, received))}"
    )

largest = os.urandom(65507)
received = repeat_until_received(lambda: client.sendto(largest, SERVER))
if received != [largest]:
    failures.append(f"65507 bytes arrived with lengths {list(map(len, received))}")

received = repeat_until_received(
    lambda: raw_client.sendto(valid_datagram.replace(b"=0", b"=8"), (SERVER_ADDRESS, 0))
)
if received:
    failures.append(f"a datagram with a wrong checksum arrived as {received[0]}")

report_verdict(
    not failures, "; ".join(failures) or "all datagrams intact, and the corrupt one dropped"
)
