"""Above `memory_limit_mb`, the gateway resets the largest flows of the largest owner.

Trigger: the connector has `memory_limit_mb = 64`. A device of shop-2 has 26 paused downloads,
about 18% of that limit, and 10 idle connections. A device of shop-1 takes the rest: its 600
idle connections fill. Then shop-2's 10 connections fill.
Expected: only the largest owner, the device of shop-1, loses flows.
Failure: downloads of shop-2 are reset, although the device of shop-1 holds four times as much.
CONTROL=1 leaves the connections of shop-1 idle.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, launch_cluster
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import open_socket

PORT, SMALL_COUNT, IDLE_COUNT, LARGE_COUNT = 25000, 36, 10, 600


def open_downloads(node, count):
    """Returns the client's and the server's socket of each connection."""
    pairs = []
    for _ in range(count):
        client = open_socket(node, socket.SOCK_STREAM, timeout=3)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        client.connect((SERVER_ADDRESS, PORT))
        server = listener.accept()[0]
        server.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 131072)
        server.setblocking(False)
        pairs.append((client, server))
    return pairs


def fill_downloads(pairs):
    for _, server in pairs:
        with contextlib.suppress(OSError):
            server.send(bytes(1 << 18))


def count_resets(pairs):
    established = 1
    return sum(
        server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != established
        for _, server in pairs
    )


build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
edit_config("connector-1", "[gateway]\n", "[gateway]\nmemory_limit_mb = 64\n")
launch_cluster()
listener = open_socket("app", socket.SOCK_STREAM, (SERVER_ADDRESS, PORT), timeout=3)
listener.listen(LARGE_COUNT)
small_pairs = open_downloads("lan-2", SMALL_COUNT)
for _ in range(10):
    fill_downloads(small_pairs[IDLE_COUNT:])
    time.sleep(0.1)
large_pairs = open_downloads("lan-1", LARGE_COUNT)
for _ in range(0 if IS_CONTROL else 30):
    fill_downloads(large_pairs)
    time.sleep(0.1)
time.sleep(2)
for pair in small_pairs[:IDLE_COUNT]:
    fill_downloads([pair])
    time.sleep(0.3)
time.sleep(2)
small_resets, large_resets = count_resets(small_pairs), count_resets(large_pairs)
report_verdict(
    small_resets == 0,
    f"shop-2 lost {small_resets} of {SMALL_COUNT} flows; the largest owner kept"
    f" {LARGE_COUNT - large_resets} of {LARGE_COUNT}",
)
