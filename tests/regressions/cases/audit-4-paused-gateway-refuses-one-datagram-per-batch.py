"""A paused gateway refuses each datagram that it does not deliver (B3, RT-4, RT-5).

Trigger: a device sends 100 real-time datagrams a second, four per call with UDP_SEGMENT.
The shop is stopped for 5.5 s, in which its socket's buffer would hold all datagrams.
CONTROL=1 sends one per call.
Expected: each datagram is delivered, or draws an ICMP error that quotes it.
Failure: from 2 s into the pause, only the first datagram of each batch draws an error.
"""

import signal
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict, sleep_until, wait_until
from harness.cluster import build_topology, launch_cluster, signal_gateway
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import (
    IP_RECVERR,
    SO_RCVBUFFORCE,
    open_socket,
    read_numbers,
    send_despite_errors,
    start_thread,
)

DATAGRAM_COUNT, RATE, LENGTH = 900, 100, 200
SERVER = (SERVER_ADDRESS, 15001)
UDP_SEGMENT, BATCH_SIZE = 103, 1 if IS_CONTROL else 4


def pause_shop():
    sleep_until(start_time + 2)
    signal_gateway("shop-1", signal.SIGSTOP)
    sleep_until(start_time + 7.5)
    signal_gateway("shop-1", signal.SIGCONT)


build_topology(1, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
launch_cluster()
server = open_socket("app", bind=SERVER)
sender = open_socket("lan-1")
sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, LENGTH)
sender.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
for udp_socket in server, sender:
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
delivered, refused = set(), set()
start_thread(read_numbers, server, 0, delivered)
start_thread(read_numbers, sender, socket.MSG_ERRQUEUE, refused)
start_time = time.time()
start_thread(pause_shop)
for first in range(0, DATAGRAM_COUNT, BATCH_SIZE):
    sleep_until(start_time + first / RATE)
    batch = (struct.pack("I", first + index).ljust(LENGTH) for index in range(BATCH_SIZE))
    send_despite_errors(sender, b"".join(batch), SERVER)
wait_until(lambda: len(delivered | refused) == DATAGRAM_COUNT, 10)
assert delivered, "set-up failed: no datagram is delivered"
silent_count = DATAGRAM_COUNT - len(delivered | refused)
report_verdict(
    silent_count == 0,
    f"of {DATAGRAM_COUNT} datagrams, {len(refused)} were refused and {silent_count} discarded"
    " silently",
)
