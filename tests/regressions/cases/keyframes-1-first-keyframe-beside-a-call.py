"""A real-time flow far below its link's rate loses nothing, also beside a call.

Trigger: an idle uplink of 50 Mbit/s with an RTT of 40 ms. Just after the shop has connected, a
call and a camera start. The camera sends 2.5 Mbit/s, with a keyframe of 120 kB every 2 s.
Expected: all keyframes arrive whole.
Failure: the first two lose their end, because the link's rate is still unknown.
CONTROL=1 has no call.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology_with_uplinks, launch_cluster
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import (
    SO_RCVBUFFORCE,
    VOICE_INTERVAL_S,
    open_socket,
    start_socket_thread,
)

RECORDER, CALLEE, VIDEO_DSCP, VOICE_DSCP = (SERVER_ADDRESS, 5004), (SERVER_ADDRESS, 5006), 34, 46
KEYFRAME_COUNT, KEYFRAME_INTERVAL, KEYFRAME_DATAGRAMS, FRAME_DATAGRAMS = 3, 50, 100, 8


def open_sender(dscp):
    sender = open_socket("lan-1")
    sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, dscp << 2)
    return sender


def send_voice(phone):
    while not IS_CONTROL:
        phone.sendto(bytes(172), CALLEE)
        time.sleep(VOICE_INTERVAL_S)


build_topology_with_uplinks(
    [[("fiber", 40, 50, False)]], hub_count=1, connector_count=1, has_etcd=False
)
launch_cluster()
callee, recorder = open_socket("app", bind=CALLEE), open_socket("app", bind=RECORDER, timeout=0.5)
recorder.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
start_socket_thread(send_voice, open_sender(VOICE_DSCP))
time.sleep(0.5)
camera = open_sender(VIDEO_DSCP)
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
