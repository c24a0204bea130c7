"""A full connector moves no traffic to LTE (LOAD-1).

Trigger: a CPU quota of 1 ms in every 10 ms makes the connector the bottleneck. Three shops with
fiber of 100 Mbit/s and LTE of 10 Mbit/s each have a call and a download.
CONTROL=1 has uploads instead, under the same quota.
Expected: LTE carries under 10% of the bytes, as the fiber is nearly idle.
Failure: no rate limit starts, and the downloads spill onto LTE.
"""

import socket
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import (
    SERVER_ADDRESS,
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    launch_cluster_on_slow_links,
    limit_cpu,
    start_call,
)
from harness.nodes import run_shell
from harness.sockets import open_socket, start_socket_thread

FIBER_MBIT, DURATION_S = 100, 15


def write_forever(connection):
    while True:
        connection.sendall(bytes(65536))


def read_forever(connection):
    while connection.recv(1 << 18):
        pass


def start_transfer(shop, is_upload):
    endpoint = (SERVER_ADDRESS, 9000 + shop)
    listener = open_socket("app", socket.SOCK_STREAM, bind=endpoint)
    listener.listen()
    client = open_socket(f"lan-{shop}", socket.SOCK_STREAM)
    client.connect(endpoint)
    server = listener.accept()[0]
    start_socket_thread(write_forever, client if is_upload else server)
    start_socket_thread(read_forever, server if is_upload else client)


def count_bytes(uplink):
    """Returns the bytes of both directions on that uplink of all shops."""
    rows = [
        line.replace(":", " ").split()
        for line in run_shell("net", "cat /proc/net/dev").splitlines()
    ]
    names = [f"s{shop}u{uplink}" for shop in SHOP_NUMBERS]
    return sum(int(row[1]) + int(row[9]) for row in rows if row[0] in names)


build_topology_with_uplinks(
    [[("fiber", 20, FIBER_MBIT, False), ("lte", 60, 10, False)]] * 3,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
launch_cluster_on_slow_links()
limit_cpu("connector-1", get_option("QUOTA_US", 1000), get_option("PERIOD_US", 10_000))
for shop in SHOP_NUMBERS:
    start_call(shop, time.time() + DURATION_S + 10)
for shop in SHOP_NUMBERS:
    start_transfer(shop, is_upload=IS_CONTROL)
time.sleep(8)
first_counts = [count_bytes(uplink) for uplink in (0, 1)]
time.sleep(DURATION_S)
fiber_mbit, lte_mbit = (
    (count_bytes(uplink) - first_counts[uplink]) * 8e-6 / DURATION_S / len(SHOP_NUMBERS)
    for uplink in (0, 1)
)
assert fiber_mbit < 0.6 * FIBER_MBIT, "set-up failed: the connector is not the bottleneck"
report_verdict(
    lte_mbit < 0.1 * (fiber_mbit + lte_mbit),
    f"per shop, fiber carries {fiber_mbit:.1f} of {FIBER_MBIT} Mbit/s, and LTE {lte_mbit:.1f}",
)
