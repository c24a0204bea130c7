"""One connect() from the data centre opens two connections to the device, and is often reset.

Trigger: a pool of two connectors. The shop's only uplink is down for 4 s, and a server connects
to a device at the start of that outage. No gateway fails. CONTROL=1 has one connector.
Expected: when the uplink is back, each connect() gives one working connection, as through a
router.
Failure: the first SYN waits in the first connector and its retransmission in the last one. Both
open a flow, so the device accepts two connections. Both answer the SYN, and the client's
packets then often draw a reset.
"""

import atexit
import collections
import socket
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    get_lan_address,
    kill_gateway,
    launch_cluster,
)
from harness.nodes import set_node_cut
from harness.sockets import open_socket, receive_exactly, start_socket_thread, start_thread

CONNECTOR_COUNT = 1 if IS_CONTROL else 2
ROUND_COUNT, CLIENT_COUNT, OUTAGE_SECONDS, DEVICE = 6, 3, 4, (get_lan_address(1), 2222)


def echo_data(connection):
    while data := connection.recv(99):
        connection.sendall(data)


def accept_connections(listener):
    while True:
        accepted.append(listener.accept()[0])
        start_socket_thread(echo_data, accepted[-1])


def exchange_messages():
    with open_socket("app", socket.SOCK_STREAM, timeout=15) as connection:
        try:
            connection.connect(DEVICE)
            for _ in range(5):
                connection.sendall(b"x")
                receive_exactly(connection, 1)
                time.sleep(0.3)
            outcomes["ok"] += 1
        except (OSError, EOFError) as error:
            outcomes[get_error_name(error)] += 1


build_topology(
    shop_count=1, hub_count=2, connector_count=CONNECTOR_COUNT, has_etcd=False, has_lte=False
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
accepted, outcomes = [], collections.Counter()
listener = open_socket("lan-1", socket.SOCK_STREAM, DEVICE)
listener.listen()
start_socket_thread(accept_connections, listener)
for _ in range(ROUND_COUNT):
    set_node_cut("shop-1", "wan0")
    time.sleep(0.3)
    clients = [start_thread(exchange_messages) for _ in range(CLIENT_COUNT)]
    time.sleep(OUTAGE_SECONDS)
    set_node_cut("shop-1", False)
    for client in clients:
        client.join()
    time.sleep(3)
connect_count = ROUND_COUNT * CLIENT_COUNT
report_verdict(
    outcomes["ok"] == len(accepted) == connect_count,
    f"{connect_count} connect() calls gave {len(accepted)} connections at the device; outcomes"
    f" {dict(outcomes)}",
)
