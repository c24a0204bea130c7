"""A paused gateway refuses every datagram that it has not delivered (B3).

Trigger: the shop is paused for 15 s, while a camera sends it 500 real-time datagrams of 1,200 bytes
a second. CONTROL=1 pauses it for 2 s.
Expected: each datagram is delivered, or refused by 3 s after the pause.
Failure: those that did not fit into the gateway's socket buffer draw no error.
"""

import signal
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict, sleep_until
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

PAUSE_S, RATE, LENGTH = 2 if IS_CONTROL else 15, 500, 1200
SERVER = (SERVER_ADDRESS, 15001)

build_topology(1, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
launch_cluster()
server, camera = open_socket("app", bind=SERVER), open_socket("lan-1")
camera.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
camera.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
delivered, refused = set(), set()
start_thread(read_numbers, server, 0, delivered)
start_thread(read_numbers, camera, socket.MSG_ERRQUEUE, refused)
start_time, datagram_count = time.time(), (1 + PAUSE_S) * RATE
for number in range(datagram_count):
    sleep_until(start_time + number / RATE)
    if number == RATE:
        signal_gateway("shop-1", signal.SIGSTOP)
    send_despite_errors(camera, struct.pack("I", number).ljust(LENGTH), SERVER)
signal_gateway("shop-1", signal.SIGCONT)
time.sleep(3)
assert delivered, "set-up failed: no datagram was delivered"
silent_count = datagram_count - len(delivered | refused)
report_verdict(
    silent_count == 0,
    f"of {datagram_count} datagrams, {len(delivered)} were delivered, {len(refused)} refused and"
    f" {silent_count} discarded silently",
)
