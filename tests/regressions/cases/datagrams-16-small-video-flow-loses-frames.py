"""In overload, a real-time flow below its share loses nothing, and the others lose whole frames.

Trigger: two cameras share an uplink of 4 Mbit/s for 12 s. The small one sends 0.4 Mbit/s (25
frames of 2 kB per second), a fifth of its share. The large one sends 4.8 Mbit/s (10 frames of
60 kB per second).
Expected: the small camera loses nothing.
Failure: it loses about a third of its frames, because they wait behind a whole large frame and
then count as superseded.
CONTROL=1 makes the large camera send the same 4.8 Mbit/s in frames of 2.4 kB.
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
from harness.sockets import open_socket, start_socket_thread

DURATION, WARM_UP, VIDEO_DSCP, SO_RCVBUFFORCE, MAX_LOST_FRACTION = 12, 2, 34, 33, 0.03
# The port, the frames per second, the datagrams per frame, and their length.
SMALL_CAMERA = 5004, 25, 2, 1000
LARGE_CAMERA = (5006, 250, 2, 1200) if IS_CONTROL else (5006, 10, 50, 1200)


def send_frames(port, frame_rate, datagram_count, length):
    camera, started_at = open_socket("lan"), time.monotonic()
    camera.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VIDEO_DSCP << 2)
    for frame in range(DURATION * frame_rate):
        time.sleep(max(0, started_at + frame / frame_rate - time.monotonic()))
        for _ in range(datagram_count):
            camera.sendto(struct.pack("I", frame).ljust(length), (SERVER_ADDRESS, port))


def open_recorder(port, *_):
    recorder = open_socket("app", bind=(SERVER_ADDRESS, port), timeout=0.5)
    recorder.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
    return recorder


def count_whole_frames(recorder, _port, frame_rate, datagram_count, _length):
    """Returns how many frames after WARM_UP arrived whole, and how many were sent."""
    received_counts = [0] * (DURATION * frame_rate)
    with contextlib.suppress(TimeoutError):
        while True:
            received_counts[struct.unpack_from("I", recorder.recv(2000))[0]] += 1
    measured_counts = received_counts[WARM_UP * frame_rate :]
    return measured_counts.count(datagram_count), len(measured_counts)


build_single_shop()
run_shell("shop", "tc qdisc add dev wan0 root tbf rate 4mbit burst 3000 latency 100ms")
start_single_shop()
wait_until_connected()
small_recorder, large_recorder = open_recorder(*SMALL_CAMERA), open_recorder(*LARGE_CAMERA)
start_socket_thread(send_frames, *LARGE_CAMERA)
send_frames(*SMALL_CAMERA)
whole_count, sent_count = count_whole_frames(small_recorder, *SMALL_CAMERA)
large_whole_count, large_sent_count = count_whole_frames(large_recorder, *LARGE_CAMERA)
report_verdict(
    whole_count >= (1 - MAX_LOST_FRACTION) * sent_count,
    f"whole frames: small camera {whole_count} of {sent_count}, large camera {large_whole_count} of"
    f" {large_sent_count}",
)
