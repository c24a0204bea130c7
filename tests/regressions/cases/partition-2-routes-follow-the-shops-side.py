"""In a partition between two sites, the published routes lead to the site that a shop uses.

Trigger: two sites, each with one hub and two connectors of one pool, stop reaching each other.
Every shop still reaches both hubs. The servers' router reaches all connectors, and follows their
published metrics. Shops 1 to 5 have an idle connection, and the others open connections
throughout, so that some use a connector in each site. Later the partition ends, and a hub dies
while a connector freezes. CONTROL=1 has neither fault.
Expected: 5 s after each fault, every shop's payments take under 3 s. The idle connections survive
the partition.
Failure: each side takes the other for frozen and publishes better routes, while the shops keep
their connectors. The connector that gets the replies cannot pass them to the owner.
"""

import atexit
import contextlib
import re
import signal
import socket
import subprocess
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    CONNECTOR_NUMBERS,
    ECHO_ENDPOINT,
    PROCESS_IDS,
    SHOP_NUMBERS,
    build_topology,
    drop_packets,
    kill_gateway,
    launch_cluster,
    signal_gateway,
)
from harness.nodes import run_shell
from harness.sockets import is_echoed, open_socket, start_thread

SITES = "{172.20.1.1, 172.21.1.1, 172.21.3.1}", "{172.20.2.1, 172.21.2.1, 172.21.4.1}"
next_hops, connections = {}, {}


def follow_published_routes():
    """Acts as the BGP router: the lowest metric wins, and the lowest address breaks a tie."""
    with contextlib.suppress(OSError, subprocess.CalledProcessError):
        while True:
            routes = {}
            for connector in CONNECTOR_NUMBERS:
                table = run_shell(f"connector-{connector}", "ip route show table 28265")
                for prefix, metric in re.findall(r"(\S+/24) .*?metric (\d+)", table):
                    routes.setdefault(prefix, []).append((int(metric), connector))
            for prefix, candidates in routes.items():
                best = min(candidates)[1]
                if next_hops.get(prefix) != best:
                    run_shell("rt", f"ip route replace {prefix} via 10.0.{10 + best}.2")
                    next_hops[prefix] = best
            time.sleep(0.2)


def open_connections(shop, end_time):
    while time.time() < end_time:
        is_echoed(f"lan-{shop}", ECHO_ENDPOINT, timeout=0.3)
        time.sleep(0.05)


def list_failing_shops():
    def check_shop(shop):
        with contextlib.suppress(OSError):
            if connection := connections.pop(shop, None):
                connection.sendall(bytes(100))
                if not connection.recv(100):
                    return
            if all(is_echoed(f"lan-{shop}", ECHO_ENDPOINT, timeout=3) for _ in range(3)):
                working.add(shop)

    working = set()
    for checker in [start_thread(check_shop, shop) for shop in SHOP_NUMBERS]:
        checker.join()
    return sorted(set(SHOP_NUMBERS) - working)


build_topology(
    shop_count=10,
    hub_count=2,
    connector_count=4,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    min_preferred_connectors=4,
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
start_thread(follow_published_routes)
time.sleep(2)
assert not list_failing_shops(), "set-up failed: no payments before the faults"
for shop in SHOP_NUMBERS[:5]:
    connections[shop] = open_socket(f"lan-{shop}", socket.SOCK_STREAM, timeout=3)
    connections[shop].connect(ECHO_ENDPOINT)
for shop in SHOP_NUMBERS[5:]:
    start_thread(open_connections, shop, time.time() + 5)
time.sleep(1)
if not IS_CONTROL:
    end_partition = drop_packets(
        *(
            f"ip saddr {source} ip daddr {destination}"
            for source, destination in (SITES, SITES[::-1])
        )
    )
time.sleep(5)
partitioned_shops = list_failing_shops()
if not IS_CONTROL:
    end_partition()
    time.sleep(5)
    kill_gateway("hub-2")
    signal_gateway("connector-1", signal.SIGSTOP)
time.sleep(5)
frozen_shops = list_failing_shops()
report_verdict(
    not partitioned_shops and not frozen_shops,
    f"shops whose payments fail in the partition: {partitioned_shops}; beside a dead hub and a"
    f" frozen connector: {frozen_shops}",
)
