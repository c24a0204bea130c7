"""A busy connector's memory grows again after it has been freed.

Trigger: one fast download keeps the connector busy. 300 further downloads are not read for 8 s,
and are then reset, except for every tenth. CONTROL=1 leaves out the fast download, so the
connector is idle.
Expected: from 10 s after the resets, the connector's anonymous memory stays near what the
remaining flows need.
Failure: it falls, and then climbs back toward its peak with no new flow. Needs transparent huge
pages (madvise or always).
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict, sleep_until
from harness.cluster import build_topology, get_memory_mb, launch_cluster
from harness.nodes import fork_in_node
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_socket_thread


def serve_downloads(end_time):
    def send_forever(connection):
        while True:
            connection.sendall(bytes(1 << 18))

    def accept_forever(listener):
        while True:
            start_socket_thread(send_forever, listener.accept()[0])

    start_socket_thread(accept_forever, socket.create_server((SERVER_ADDRESS, 25000), backlog=999))
    sleep_until(end_time)


def download(end_time):
    with contextlib.suppress(OSError), socket.create_connection((SERVER_ADDRESS, 25000)) as client:
        while time.time() < end_time:
            client.recv(1 << 20)


build_topology(
    shop_count=2,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=1,
)
launch_cluster()
end_time = time.time() + 100
fork_in_node("app", serve_downloads, end_time)
time.sleep(0.5)
if not IS_CONTROL:
    fork_in_node("lan-2", download, end_time)
time.sleep(5)
before_mb = get_memory_mb("connector-1")
clients = [open_socket("lan-1", socket.SOCK_STREAM, timeout=5) for _ in range(300)]
for client in clients:
    client.connect((SERVER_ADDRESS, 25000))
time.sleep(8)
peak_mb = get_memory_mb("connector-1")
for index, client in enumerate(clients):
    if index % 10:
        client.close()
time.sleep(10)
samples = []
for _ in range(12):
    samples.append(get_memory_mb("connector-1"))
    time.sleep(5)
report_verdict(
    samples[0] < peak_mb / 2 and max(samples) < samples[0] + 15,
    f"anonymous memory: {before_mb} MB before, {peak_mb} MB at the peak, then every 5 s from 10 s"
    f" after the resets {samples}",
)
