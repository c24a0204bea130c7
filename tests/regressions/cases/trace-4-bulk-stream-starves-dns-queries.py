"""No device takes what others need, and a flow below its share loses nothing (LOAD-5, RT-7, B3).

Trigger: no fault. A camera fills a shop's uplink of 2 Mbit/s, which leaves bulk 1/16 of it. One
stock upload runs, and the shop's devices send 50 DNS queries of 40 bytes per second, each from a
port of its own. Together they need under a quarter of bulk's rate.
CONTROL=1 omits the stock upload.
Expected: at least 98% of the queries arrive.
Failure: routed packets and streams alternate by packets, not by bytes. The queries get one turn
per full packet of the upload, wait 0.5 s, and are then discarded without an error.
"""

import socket
import struct
import time

from harness.case import IS_CONTROL, get_option, report_verdict, sleep_until
from harness.cluster import build_topology_with_uplinks, launch_cluster
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, read_numbers, start_socket_thread, start_thread

VIDEO_PORT, BULK_PORT, DNS_ENDPOINT = 554, 9100, (SERVER_ADDRESS, 53)
QUERY_COUNT, INTERVAL_S = 1000, 0.02


def write_forever(connection):
    while True:
        connection.sendall(bytes(1 << 16))


def read_forever(connection):
    while connection.recv(1 << 18):
        pass


def start_upload(port):
    listener = open_socket("app", socket.SOCK_STREAM, (SERVER_ADDRESS, port), timeout=10)
    listener.listen()
    client = open_socket("lan-1", socket.SOCK_STREAM)
    client.connect((SERVER_ADDRESS, port))
    start_socket_thread(read_forever, listener.accept()[0])
    start_socket_thread(write_forever, client)


build_topology_with_uplinks(
    [[("lte", 60, get_option("MBIT", 2), False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
launch_cluster()
start_upload(VIDEO_PORT)
if not IS_CONTROL:
    start_upload(BULK_PORT)
time.sleep(8)

received_numbers = set()
start_thread(read_numbers, open_socket("app", bind=DNS_ENDPOINT), 0, received_numbers)
start_time = time.time()
for number in range(QUERY_COUNT):
    sleep_until(start_time + number * INTERVAL_S)
    with open_socket("lan-1") as resolver:
        resolver.sendto(struct.pack("I", number).ljust(40), DNS_ENDPOINT)
time.sleep(2)
report_verdict(
    len(received_numbers) >= 0.98 * QUERY_COUNT,
    f"{len(received_numbers)} of {QUERY_COUNT} queries arrived",
)
