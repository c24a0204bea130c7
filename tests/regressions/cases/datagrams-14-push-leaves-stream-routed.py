"""Once a pushed policy makes a flow real-time, its datagrams are at most 150 ms old.

Trigger: a recorder sends one datagram to a camera's port, as RTSP clients do, and the camera
streams back. The operator then pushes a rule that makes this port real-time video, and all
gateways acknowledge it. Later the shop's process is paused for 0.6 s.
Expected: the datagrams of the pause are dropped, as `nestgate explain` says.
Failure: they arrive up to 600 ms old. The stream stays routed for as long as it runs, because
it counts as a reply.
CONTROL=1 pushes the rule before the stream starts.
"""

import signal
import socket
import struct
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

CAMERA, RECORDER, SO_TIMESTAMPNS = (LAN_ADDRESS, 6970), (SERVER_ADDRESS, 40000), 35
# Far above 150 ms, so that a pause of the test's own sender cannot fail the test.
MAX_AGE = 0.4
RULE = """
[[rule]]
name = "cameras"
protocol = "udp"
ports = [6970]
class = "video"
"""


def push_rule():
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
        file.write(RULE)
    run_shell(
        "hub", f"cd d; '{BINARY}' policy push policy.toml; '{BINARY}' policy status --wait 20s"
    )


def send_stream(camera):
    while True:
        camera.sendto(struct.pack("d", time.time()) + bytes(1000), RECORDER)
        time.sleep(0.02)


def record_ages(recorder, ages):
    while True:
        payload, control_messages, _, _ = recorder.recvmsg(2000, 64)
        seconds, nanoseconds = struct.unpack("qq", control_messages[0][2])
        ages.append(seconds + nanoseconds / 1e9 - struct.unpack_from("d", payload)[0])


build_single_shop()
gateways = start_single_shop()
wait_until_connected()
if IS_CONTROL:
    push_rule()
camera, recorder, ages = (
    open_socket("lan", bind=CAMERA, timeout=2),
    open_socket("app", bind=RECORDER),
    [],
)
recorder.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
recorder.sendto(b"start", CAMERA)
assert camera.recv(100) == b"start"
start_socket_thread(record_ages, recorder, ages)
start_socket_thread(send_stream, camera)
time.sleep(1)
if not IS_CONTROL:
    push_rule()
time.sleep(5)
gateways["shop-1"].send_signal(signal.SIGSTOP)
time.sleep(0.6)
gateways["shop-1"].send_signal(signal.SIGCONT)
time.sleep(2)
assert len(ages) > 200, "set-up failed: the stream did not arrive"
late_count = sum(age > MAX_AGE for age in ages)
report_verdict(
    late_count == 0,
    f"{late_count} datagrams older than {MAX_AGE * 1000:.0f} ms, the oldest"
    f" {max(ages) * 1000:.0f} ms",
)
