"""Freed memory returns to the kernel within 10 s, also beside streams that stay (LOAD-8).

Trigger: a server writes to 200 downloads in turn, which are not read. They are then reset, except
for every tenth. CONTROL=1 resets all of them.
Expected: 10 s later, the connector keeps under a third of its growth, and the remaining downloads
deliver the right bytes.
Failure: it keeps two thirds, because each block of the remaining streams keeps a page of the
allocator resident.
"""

import contextlib
import random
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, get_memory_mb, launch_cluster
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, receive_exactly

ADDRESS, DOWNLOAD_COUNT, WRITE_LENGTH, WRITE_COUNT = (SERVER_ADDRESS, 25000), 200, 8192, 80
PAYLOAD = random.Random(1).randbytes(WRITE_LENGTH * WRITE_COUNT)

build_topology(1, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
launch_cluster()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS, timeout=30)
listener.listen()
clients, servers = [], []
for _ in range(DOWNLOAD_COUNT):
    clients.append(open_socket("lan-1", socket.SOCK_STREAM, timeout=30))
    clients[-1].connect(ADDRESS)
    servers.append(listener.accept()[0])
    servers[-1].setblocking(False)
initial_mb, offsets = get_memory_mb("connector-1"), [0] * DOWNLOAD_COUNT
for _ in range(WRITE_COUNT):
    for index, server in enumerate(servers):
        with contextlib.suppress(BlockingIOError):
            offsets[index] += server.send(PAYLOAD[offsets[index] : offsets[index] + WRITE_LENGTH])
    time.sleep(0.05)
time.sleep(3)
peak_mb = get_memory_mb("connector-1")
kept_indexes = [] if IS_CONTROL else range(0, DOWNLOAD_COUNT, 10)
for index, client in enumerate(clients):
    if index not in kept_indexes:
        client.close()
time.sleep(10)
final_mb = get_memory_mb("connector-1")
is_intact = all(
    receive_exactly(clients[index], offsets[index]) == PAYLOAD[: offsets[index]]
    for index in kept_indexes
)
report_verdict(
    is_intact and final_mb - initial_mb < (peak_mb - initial_mb) / 3,
    f"the connector had {initial_mb} MB, {peak_mb} at the peak, and then {final_mb}; the remaining"
    f" downloads are {'intact' if is_intact else 'corrupt'}",
)
