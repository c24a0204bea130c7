"""A candidate is rolled back if its link rule stops traffic that the current text carries.

Trigger: a canary with fiber and a satellite sends real-time video. The candidate denies fiber to
video, which leaves only an uplink that is too slow for real-time traffic.
Expected: the push rolls back and exits with 1.
Failure: every datagram is refused, and the candidate is promoted.
CONTROL=1 also denies the satellite, which stops the same traffic.
"""

import json
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology_with_uplinks, launch_cluster, run_operator_command
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_socket_thread

RECORDER, VIDEO_TOS = (SERVER_ADDRESS, 7003), 34 << 2
sent_times, arrival_times = [], []


def send_video(camera):
    while True:
        camera.sendto(bytes(1000), RECORDER)
        sent_times.append(time.time())
        time.sleep(0.02)


def receive_video(recorder):
    while recorder.recv(2000):
        arrival_times.append(time.time())


uplinks = [("fiber", 20, 20, False), ("satellite", 600, 4, False)]
build_topology_with_uplinks([uplinks], hub_count=2, connector_count=1, has_etcd=False)
launch_cluster(settling_time_s=6)
camera = open_socket("lan-1")
camera.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VIDEO_TOS)
start_socket_thread(receive_video, open_socket("app", bind=RECORDER))
start_socket_thread(send_video, camera)
time.sleep(2)
assert len(arrival_times) > 50, "set-up failed: no video"

denied = json.dumps(["fiber", "satellite"] if IS_CONTROL else ["fiber"])
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(f'[[link_rule]]\nclasses = ["video"]\ndeny = {denied}\n')
start_time = time.time() + 1
status, output = run_operator_command("policy push policy.toml --shop shop-1 --watch 15s")
sent, arrived = (sum(it > start_time for it in times) for times in (sent_times, arrival_times))
report_verdict(
    status == 1,
    f"{arrived} of {sent} datagrams arrived in the watch;"
    f" status {status}, {output.splitlines()[-1]!r}",
)
