"""An outage of hubs or uplinks resets no connection, and one `connect()` reaches the server once.

Trigger: a pool of two connectors. Clients in the data centre connect to a device while the
shop's only uplink is down for 5 s; this is done three times. No gateway fails. The device sends
a greeting and then echoes one request.
Expected: each `connect()` waits, and its request is answered when the uplink is back.
Failure: the SYN and its retransmissions are held by different connectors. Both open a flow, so
the device accepts two connections, the client gets two SYN-ACKs with different sequence
numbers, and many clients end with ECONNRESET.
CONTROL=1 has a pool of one connector.
"""

import collections
import socket
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster
from harness.nodes import set_node_cut
from harness.sockets import open_socket, start_socket_thread, start_thread

ADDRESS, OUTAGE_SECONDS, OUTAGE_COUNT = (get_lan_address(1), 9100), 5, 3
outcomes, accepted_connections = collections.Counter(), []


def serve_connection(connection):
    connection.send(b"g")
    connection.send(connection.recv(1))


def accept_connections(listener):
    while True:
        accepted_connections.append(listener.accept()[0])
        start_socket_thread(serve_connection, accepted_connections[-1])


def send_request():
    try:
        with open_socket("app", socket.SOCK_STREAM, timeout=20) as connection:
            connection.connect(ADDRESS)
            greeting = connection.recv(1)
            connection.send(b"x")
            outcome = "answered" if greeting + connection.recv(1) == b"gx" else "wrong bytes"
    except OSError as error:
        outcome = get_error_name(error)
    outcomes[outcome] += 1


build_topology(
    shop_count=1, hub_count=2, connector_count=1 if IS_CONTROL else 2, has_etcd=False, has_lte=False
)
launch_cluster()
listener = open_socket("lan-1", socket.SOCK_STREAM, ADDRESS)
listener.listen(500)
start_socket_thread(accept_connections, listener)
for _ in range(OUTAGE_COUNT):
    set_node_cut("shop-1", "wan0")
    clients = []
    for _ in range(10 * OUTAGE_SECONDS):
        clients.append(start_thread(send_request))
        time.sleep(0.1)
    set_node_cut("shop-1", False)
    for client in clients:
        client.join()
    time.sleep(6)
client_count = outcomes.total()
report_verdict(
    outcomes["answered"] == client_count,
    f"{client_count} clients: {dict(outcomes)}; the device accepted {len(accepted_connections)}"
    " connections",
)
