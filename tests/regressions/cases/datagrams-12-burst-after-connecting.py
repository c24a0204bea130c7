"""A real-time flow far below its link's rate loses nothing, also just after the shop has
connected.

Trigger: an idle uplink of 50 Mbit/s with an RTT of 40 ms. A second after the shop has
connected, a camera starts at 2.5 Mbit/s, with a keyframe of 120 kB every 2 s. The link needs 20
ms for a keyframe.
Expected: the first three keyframes arrive whole.
Failure: the first loses more than half of its datagrams, and often the second loses some, as
the initial rate is low.
CONTROL=1 first sends 5 MB over TCP, which raises the rate estimate.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import NAMESPACE_PATHS, build_delay_line, run_shell, start_process
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

RECORDER, VIDEO_DSCP, SO_RCVBUFFORCE = (SERVER_ADDRESS, 5004), 34, 33
KEYFRAME_COUNT, KEYFRAME_INTERVAL, KEYFRAME_DATAGRAMS, FRAME_DATAGRAMS = 3, 50, 100, 8


def insert_delay_line():
    run_shell("shop", "ip link del wan0")
    start_process(
        "net",
        build_delay_line(),
        NAMESPACE_PATHS["shop"],
        "wan0",
        NAMESPACE_PATHS["net"],
        "shop0",
        "20",
        "50",
        "100",
    )
    assert wait_until(lambda: "shop0" in run_shell("net", "ip link"), 5) is not None
    run_shell(
        "net", "ip addr add 198.51.100.254/24 dev shop0; ip link set shop0 up txqueuelen 5000"
    )
    run_shell(
        "shop",
        "ip addr add 198.51.100.2/24 dev wan0; ip link set wan0 up txqueuelen 5000; "
        "ip route add default via 198.51.100.254",
    )


def upload_bytes(length):
    listener = open_socket("app", socket.SOCK_STREAM, (SERVER_ADDRESS, 25000))
    listener.listen()
    client = open_socket("lan", socket.SOCK_STREAM)
    client.connect((SERVER_ADDRESS, 25000))
    start_socket_thread(client.sendall, bytes(length))
    listener.accept()[0].recv(length, socket.MSG_WAITALL)
    time.sleep(0.5)


build_single_shop()
insert_delay_line()
start_single_shop()
wait_until_connected()
if IS_CONTROL:
    upload_bytes(5_000_000)
camera, recorder = open_socket("lan"), open_socket("app", bind=RECORDER, timeout=0.5)
camera.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VIDEO_DSCP << 2)
recorder.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
for frame in range(KEYFRAME_COUNT * KEYFRAME_INTERVAL):
    for _ in range(FRAME_DATAGRAMS if frame % KEYFRAME_INTERVAL else KEYFRAME_DATAGRAMS):
        camera.sendto(bytes([frame]) * 1200, RECORDER)
    time.sleep(0.04)
frames = []
with contextlib.suppress(TimeoutError):
    while True:
        frames.append(recorder.recv(2000)[0])
counts = [frames.count(index * KEYFRAME_INTERVAL) for index in range(KEYFRAME_COUNT)]
report_verdict(
    counts == [KEYFRAME_DATAGRAMS] * KEYFRAME_COUNT,
    f"of {KEYFRAME_DATAGRAMS} datagrams per keyframe, {counts} were delivered",
)
