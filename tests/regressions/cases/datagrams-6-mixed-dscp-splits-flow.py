"""A flow has the class of its first packet's DSCP, and its datagrams keep their order and age.

Trigger: a camera sends one UDP flow to a recorder that does not answer. As RFC 8837 recommends,
it marks important packets AF41 (34), including the first, and the others AF42 (36). The default
policy makes DSCP 34 real-time video. In the second half of the run, the shop's process is
paused once for 0.45 s.
Expected: no datagram arrives out of order or late.
Failure: the AF42 datagrams are routed as bulk. They arrive out of order even without the pause,
and 450 ms old with it.
CONTROL=1 marks all datagrams AF41.
"""

import signal
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

RECORDER, FRAME_COUNT, SO_TIMESTAMPNS, SO_RCVBUFFORCE = (SERVER_ADDRESS, 5004), 200, 35, 33
FRAME_DSCPS = [34] * 4 if IS_CONTROL else [34, 36, 34, 36]
# Far above 150 ms, so that a pause of the test's own sender cannot fail the test.
MAX_AGE = 0.35


def record_arrivals(recorder, arrivals):
    """Appends the sequence number and the age of each datagram."""
    while True:
        payload, control_messages, _, _ = recorder.recvmsg(2000, 64)
        seconds, nanoseconds = struct.unpack("qq", control_messages[0][2])
        sequence, sent_at = struct.unpack_from("Qd", payload)
        arrivals.append((sequence, seconds + nanoseconds / 1e9 - sent_at))


def pause_process(process, duration):
    process.send_signal(signal.SIGSTOP)
    time.sleep(duration)
    process.send_signal(signal.SIGCONT)


def count_reordered(arrivals):
    highest_sequence, count = -1, 0
    for sequence, _ in arrivals:
        count += sequence <= highest_sequence
        highest_sequence = max(highest_sequence, sequence)
    return count


build_single_shop()
gateways = start_single_shop()
wait_until_connected()
camera, recorder, arrivals = open_socket("lan"), open_socket("app", bind=RECORDER), []
recorder.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
recorder.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20)
start_socket_thread(record_arrivals, recorder, arrivals)
for frame in range(FRAME_COUNT):
    if frame == FRAME_COUNT // 2:
        arrivals_before_pause = list(arrivals)
        start_socket_thread(pause_process, gateways["shop-1"], 0.45)
    for index, dscp in enumerate(FRAME_DSCPS):
        payload = struct.pack("Qd", frame * len(FRAME_DSCPS) + index, time.time()) + bytes(1000)
        camera.sendmsg(
            [payload],
            [(socket.IPPROTO_IP, socket.IP_TOS, struct.pack("i", dscp << 2))],
            0,
            RECORDER,
        )
    time.sleep(0.04)
time.sleep(1)
assert len(arrivals) > 0.85 * FRAME_COUNT * len(FRAME_DSCPS), (
    "the stream lost more than the pause explains"
)
ages = [age for _, age in arrivals]
report_verdict(
    count_reordered(arrivals) == 0 and max(ages) <= MAX_AGE,
    f"{count_reordered(arrivals)} of {len(arrivals)} datagrams out of order"
    f" ({count_reordered(arrivals_before_pause)} before the pause), the oldest"
    f" {max(ages) * 1000:.0f} ms",
)
