"""In overload the flows of a class get equal rates, and one below its share loses nothing.

Trigger: the uplink has 4 Mbit/s, and one real-time UDP flow offers 6 Mbit/s for 10 s, first as
voice and then as video. Beside it, small flows of the same class run under the default policy:
SIP over UDP (20 kbit/s), SIP over TCP and RTSP over TCP (4 kbit/s each).
Expected: the small flows continue.
Failure: SIP over UDP loses almost every message without an error, and both TCP flows stall for
the whole overload.
CONTROL=1 makes the real-time flow offer 2 Mbit/s.
"""

import contextlib
import itertools
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_echo_server, start_socket_thread

DATAGRAMS_PER_FRAME = 4 if IS_CONTROL else 13
OVERLOAD_DURATION, MAX_STALL, MAX_LOST_FRACTION = 10, 3, 0.1
VOICE_DSCP, VIDEO_DSCP = 46, 34
SIP, SIP_OVER_TCP, RTSP, MEDIA = (
    (SERVER_ADDRESS, 5060),
    (SERVER_ADDRESS, 5061),
    (SERVER_ADDRESS, 554),
    (SERVER_ADDRESS, 6000),
)


def send_media(dscp):
    """Sends 50 frames per second for OVERLOAD_DURATION."""
    with open_socket("lan") as sender:
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, dscp << 2)
        started_at = time.monotonic()
        for frame in range(50 * OVERLOAD_DURATION):
            time.sleep(max(0, started_at + frame / 50 - time.monotonic()))
            for _ in range(DATAGRAMS_PER_FRAME):
                sender.sendto(bytes(1200), MEDIA)


def exchange_messages(connection, answer_times):
    while True:
        connection.send(bytes(100))
        connection.recv(100)
        answer_times.append(time.monotonic())
        time.sleep(0.2)


def measure_stall(address, dscp):
    """Returns the longest time without an answer on a connection to `address`, beside the media
    flow.
    """
    start_echo_server("app", address)
    connection, answer_times = open_socket("lan", socket.SOCK_STREAM), []
    connection.connect(address)
    start_socket_thread(exchange_messages, connection, answer_times)
    time.sleep(1)
    send_media(dscp)
    times = [*answer_times, time.monotonic()]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def send_sip_messages(count):
    phone = open_socket("lan", bind=(LAN_ADDRESS, 5060))
    time.sleep(1)
    for _ in range(count):
        phone.sendto(bytes(500), SIP)
        time.sleep(0.2)


build_single_shop()
run_shell("shop", "tc qdisc add dev wan0 root tbf rate 4mbit burst 3000 latency 100ms")
start_single_shop()
wait_until_connected()
media_receiver, sip_server = open_socket("app", bind=MEDIA), open_socket("app", bind=SIP, timeout=1)
sent_count, delivered_count = 5 * OVERLOAD_DURATION, 0
start_socket_thread(send_sip_messages, sent_count)
sip_stall = measure_stall(SIP_OVER_TCP, VOICE_DSCP)
with contextlib.suppress(TimeoutError):
    while sip_server.recv(1000):
        delivered_count += 1
rtsp_stall = measure_stall(RTSP, VIDEO_DSCP)
report_verdict(
    delivered_count >= (1 - MAX_LOST_FRACTION) * sent_count
    and max(sip_stall, rtsp_stall) <= MAX_STALL,
    f"SIP over UDP: {delivered_count} of {sent_count} delivered; SIP over TCP stalled"
    f" {sip_stall:.1f} s; RTSP stalled {rtsp_stall:.1f} s",
)
