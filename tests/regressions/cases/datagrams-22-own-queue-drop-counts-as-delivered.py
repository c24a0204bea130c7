"""A real-time datagram that the receiving gateway's own kernel drops is refused, not counted as
delivered.

Trigger: the connector's data-centre interface sends at most 2 Mbit/s, with a queue of 50 ms,
and a camera sends 3.8 Mbit/s through it for 5 s.
Expected: each datagram that does not arrive draws an ICMP error.
Failure: half are lost, and none draws an error. The kernel reports a full queue only to a
socket with IP_RECVERR.
CONTROL=1 leaves the limit out.
"""

import contextlib
import select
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
from harness.sockets import open_socket, start_socket_thread

RECORDER, FRAME_COUNT, DATAGRAMS_PER_FRAME = (SERVER_ADDRESS, 5004), 125, 16
VIDEO_DSCP, IP_RECVERR, SO_RCVBUFFORCE = 34, 11, 33


def read_numbers(udp_socket, flags, numbers):
    """Adds the sequence number of each datagram, or of each ICMP error's quote, to `numbers`."""
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    poller = select.poll()
    poller.register(udp_socket, select.POLLIN)
    while poller.poll():
        with contextlib.suppress(OSError):
            numbers.add(
                struct.unpack_from("I", udp_socket.recv(2000, flags | socket.MSG_DONTWAIT))[0]
            )


build_single_shop()
if not IS_CONTROL:
    run_shell("dc", "tc qdisc add dev app0 root tbf rate 2mbit burst 3000 latency 50ms")
start_single_shop()
wait_until_connected()
camera, recorder, sent, delivered, refused = (
    open_socket("lan"),
    open_socket("app", bind=RECORDER),
    set(),
    set(),
    set(),
)
camera.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VIDEO_DSCP << 2)
camera.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
start_socket_thread(read_numbers, recorder, 0, delivered)
start_socket_thread(read_numbers, camera, socket.MSG_ERRQUEUE, refused)
for number in range(FRAME_COUNT * DATAGRAMS_PER_FRAME):
    if number % DATAGRAMS_PER_FRAME == 0:
        time.sleep(0.04)
    with contextlib.suppress(OSError):  # A pending ICMP error fails the call.
        camera.sendto(struct.pack("I", number).ljust(1200), RECORDER)
        sent.add(number)
time.sleep(3)
assert delivered, "set-up failed: no datagram arrived"
lost = sent - delivered
report_verdict(
    lost <= refused,
    f"{len(lost - refused)} of {len(lost)} lost datagrams drew no ICMP error; {len(sent)} were"
    " sent",
)
