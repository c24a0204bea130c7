"""While a gateway is down, its kernel refuses real-time datagrams with ICMP errors.

Trigger: the shop's LAN interface is a Linux bridge, and the shop's process is killed. A phone
with IP_RECVERR then sends 100 datagrams, 50 per second.
Expected: 100 ICMP errors.
Failure: none. The rule `meta iifkind "bridge" ... log group N drop` discards them although no
process reads the group.
CONTROL=1 leaves the bridge out.
"""

import contextlib
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

SERVER, DATAGRAM_COUNT, IP_RECVERR = (SERVER_ADDRESS, 15000), 100, 11


def move_lan_to_bridge():
    run_shell(
        "shop",
        "ip addr flush dev lan0; ip link set lan0 down; ip link set lan0 name port0; "
        "ip link add lan0 type bridge; ip link set port0 master lan0 up; "
        "ip addr add 10.128.0.1/24 dev lan0; ip link set lan0 up",
    )


def read_refused_numbers(client):
    numbers = set()
    with contextlib.suppress(BlockingIOError):
        while True:
            numbers.add(client.recv(100, socket.MSG_ERRQUEUE | socket.MSG_DONTWAIT)[:4])
    return numbers


build_single_shop()
if not IS_CONTROL:
    move_lan_to_bridge()
gateways = start_single_shop()
wait_until_connected()
server = open_socket("app", bind=SERVER, timeout=2)
open_socket("lan").sendto(b"set-up", SERVER)
assert server.recv(100) == b"set-up"

gateways["shop-1"].kill()
gateways["shop-1"].wait()
time.sleep(0.5)
client, refused_numbers = open_socket("lan"), set()
client.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
for number in range(DATAGRAM_COUNT):
    client.sendto(struct.pack("!I", number) + bytes(168), SERVER)
    time.sleep(0.02)
    refused_numbers |= read_refused_numbers(client)
time.sleep(2)
refused_numbers |= read_refused_numbers(client)
report_verdict(
    len(refused_numbers) == DATAGRAM_COUNT,
    f"{len(refused_numbers)} of {DATAGRAM_COUNT} datagrams refused",
)
