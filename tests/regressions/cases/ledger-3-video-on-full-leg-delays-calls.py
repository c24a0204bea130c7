"""A full leg slows bulk, then video, and never payments or voice (LOAD-1).

Trigger: the cameras of three shops upload over TCP (RTSP), and so fill the leg of 12 Mbit/s from
the only hub to the connector. The leg's buffer holds 300 ms. Each shop has a call.
CONTROL=1 makes the same uploads bulk.
Expected: from 10 s after the start, 99% of each call's datagrams arrive within 30 ms of the
path's own delay. The limit here is 90%, which allows for a busy host.
Failure: the video limit ends again and again while the leg is still full. The leg's queue then
grows for 0.2 s or more each time, and the calls' datagrams are late or expire.
"""

import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import SHOP_NUMBERS, build_topology_with_uplinks, launch_cluster, start_call
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_socket_thread

UPLOAD_ENDPOINT = (SERVER_ADDRESS, 9100 if IS_CONTROL else 554)
LEG_MBIT, SHOP_COUNT = 12, 3
RTT_MS, MAX_ADDED_DELAY_S, MAX_LATE_FRACTION = 20, 0.03, 0.1
SETTLING_TIME_S, CALL_DURATION_S = 10, 20
read_lengths = []


def write_forever(connection):
    while True:
        connection.sendall(bytes(1 << 16))


def read_forever(connection):
    while data := connection.recv(1 << 18):
        read_lengths.append(len(data))


def compute_late_fraction(record):
    max_age_s = RTT_MS / 2000 + MAX_ADDED_DELAY_S
    return 1 - sum(age <= max_age_s for age in record["delivered"].values()) / len(record["sent"])


build_topology_with_uplinks(
    [[("fiber", RTT_MS, 20, False)]] * SHOP_COUNT,
    hub_count=1,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
# The shaper then gets single packets, as from a wire.
run_shell("hub-1", "ip link set eth0 gso_max_segs 1")
run_shell("net", f"tc qdisc add dev dc1 root tbf rate {LEG_MBIT}mbit burst 5k latency 300ms")
launch_cluster()
listener = open_socket("app", socket.SOCK_STREAM, UPLOAD_ENDPOINT, timeout=10)
listener.listen()
for shop in SHOP_NUMBERS:
    camera = open_socket(f"lan-{shop}", socket.SOCK_STREAM)
    camera.connect(UPLOAD_ENDPOINT)
    start_socket_thread(read_forever, listener.accept()[0])
    start_socket_thread(write_forever, camera)
time.sleep(SETTLING_TIME_S)

calls = [start_call(shop, time.time() + CALL_DURATION_S) for shop in SHOP_NUMBERS]
read_lengths.clear()
time.sleep(CALL_DURATION_S)
upload_mbit = sum(read_lengths) / 125e3 / CALL_DURATION_S
records = [get_records()[0] for get_records in calls]
late_fraction = max(map(compute_late_fraction, records))
lost_fraction = max(1 - len(record["delivered"]) / len(record["sent"]) for record in records)
report_verdict(
    late_fraction <= MAX_LATE_FRACTION,
    f"{late_fraction:.1%} of the worst call gained over 30 ms or was lost ({lost_fraction:.1%}"
    f" lost); the uploads had {upload_mbit:.1f} of {LEG_MBIT} Mbit/s",
)
