"""A pool works with any route while some of its connectors run the latest release.

Trigger: of three connectors, first one and then two run that release, in each position of the
shop's order. CONTROL=1 runs the tested binary on all.
Expected: through each connector as the next hop, new connections and queries work in both
directions, and open connections continue.
Failure: the two releases disagree on a flow's owner, so its packets are dropped or reset.
"""

import os
import socket
import time

from harness.case import BINARY, IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    get_lan_address,
    get_published_metric,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
)
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread

OLD_BINARY = BINARY if IS_CONTROL else os.environ["LATEST_RELEASE_BINARY"]
CONNECTORS = (1, 2, 3)
ENDPOINTS = {"lan-1": ECHO_ENDPOINT, "app": (get_lan_address(1), 2222)}


def answer_queries(server):
    while True:
        server.sendto(*server.recvfrom(999))


def restart_connectors(old_connectors):
    for number in CONNECTORS:
        kill_gateway(f"connector-{number}")
        binary = OLD_BINARY if number in old_connectors else BINARY
        launch_gateway(f"connector-{number}", binary=binary)
    time.sleep(3)
    wait_s = wait_until(lambda: sorted(map(get_published_metric, CONNECTORS)) == [10, 20, 30], 15)
    assert wait_s is not None, "set-up failed: the connectors do not reach each other"


def is_open(connection):
    try:
        connection.sendall(b"x")
        return connection.recv(1) == b"x"
    except OSError:
        return False


build_topology(shop_count=1, connector_count=3, has_etcd=False, has_lte=False, has_delay=False)
launch_cluster()
start_echo_server("lan-1", ENDPOINTS["app"])
for node, server_node in ("lan-1", "app"), ("app", "lan-1"):
    start_socket_thread(answer_queries, open_socket(server_node, bind=(ENDPOINTS[node][0], 53)))
failures = []
for old in [1], [2], [3], [1, 2], [1, 3], [2, 3]:
    restart_connectors(old)
    connections = [open_socket(node, socket.SOCK_STREAM, timeout=5) for node in ENDPOINTS]
    for connection, endpoint in zip(connections, ENDPOINTS.values(), strict=True):
        connection.connect(endpoint)
    for next_hop in CONNECTORS:
        route_to_connectors([next_hop])
        results = list(map(is_open, connections))
        for node, (address, port) in ENDPOINTS.items():
            results.append(is_echoed(node, (address, port), timeout=3))
            results.append(is_echoed(node, (address, 53), socket.SOCK_DGRAM, timeout=3))
        if not all(results):
            failures.append((old, next_hop, results))
report_verdict(not failures, f"failures (old connectors, next hop, results): {failures}")
