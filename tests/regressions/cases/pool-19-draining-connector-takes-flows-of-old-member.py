"""A draining connector takes no new connection while one of the latest release can.

Trigger: in a pool of two, the shop's second connector runs the latest release. The first has an
open connection, and drains. A server connects to a device through each of them as the next hop.
CONTROL=1 runs the tested binary on both.
Expected: the second connector carries the new connections, so they outlast the first one's exit.
Failure: it passes the SYN to the first, which opens the connection, and resets it at its exit.
"""

import os
import signal
import socket
import time

from harness.case import BINARY, IS_CONTROL, get_error_name, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    find_preferred_connector,
    get_lan_address,
    get_published_metric,
    get_status,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
    signal_gateway,
)
from harness.sockets import open_socket, start_echo_server

OLD_BINARY = BINARY if IS_CONTROL else os.environ["LATEST_RELEASE_BINARY"]
DEVICE_ENDPOINT = (get_lan_address(1), 9100)


def has_second_session():
    sessions = get_status("shop-1")["workers"][0]["sessions"]
    return any(it["peer"] == f"connector-{second}" and it["connected"] for it in sessions)


def exchange_byte(connection):
    try:
        connection.sendall(b"x")
        return "echoed" if connection.recv(1) else "end of stream"
    except OSError as error:
        return get_error_name(error)


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
first = find_preferred_connector(1)
second = 3 - first
kill_gateway(f"connector-{second}")
launch_gateway(f"connector-{second}", binary=OLD_BINARY)
time.sleep(3)
assert wait_until(lambda: get_published_metric(second) == 20, 15) is not None
start_echo_server("lan-1", DEVICE_ENDPOINT)
till = open_socket("lan-1", socket.SOCK_STREAM, timeout=10)
till.connect(ECHO_ENDPOINT)
signal_gateway(f"connector-{first}", signal.SIGTERM)
assert wait_until(has_second_session, 10) is not None
time.sleep(2)
connections = []
for next_hop in first, second:
    route_to_connectors([next_hop])
    connections.append(open_socket("app", socket.SOCK_STREAM, timeout=10))
    connections[-1].connect(DEVICE_ENDPOINT)
    assert exchange_byte(connections[-1]) == "echoed"
signal_gateway(f"connector-{first}", signal.SIGINT)
time.sleep(3)
outcomes = list(map(exchange_byte, connections))
report_verdict(set(outcomes) == {"echoed"}, f"by next hop, after the exit: {outcomes}")
