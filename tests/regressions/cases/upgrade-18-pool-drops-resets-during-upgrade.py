"""A server's reset reaches the client, also while a connector of a pool is upgraded.

Trigger: two connectors behind ECMP. The server aborts connections while the connectors are
upgraded in turn.
Expected: each client gets ECONNRESET.
Failure: some clients get nothing, and their connections stay open.
CONTROL=1 leaves the upgrades out.
"""

import collections
import random
import socket
import struct
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict, sleep_until
from harness.cluster import build_topology, launch_cluster, upgrade_gateway
from harness.nodes import fork_in_node
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import start_socket_thread, start_thread

DURATION, CLIENT_COUNT, CLIENT_TIMEOUT = 30, 30, 10


def run_server(end):
    def abort_connection(connection):
        connection.recv(100)
        time.sleep(random.uniform(0.02, 0.06))
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.close()

    def accept_connections(listener):
        while True:
            start_socket_thread(abort_connection, listener.accept()[0])

    start_thread(accept_connections, socket.create_server(PAYMENT_ENDPOINT, backlog=999))
    sleep_until(end)


def run_clients(end):
    results = collections.Counter()

    def send_requests():
        while time.time() < end:
            try:
                with socket.create_connection(PAYMENT_ENDPOINT, CLIENT_TIMEOUT) as connection:
                    connection.sendall(bytes(100))
                    connection.recv(100)
                result = "EOF"
            except OSError as error:
                result = get_error_name(error)
            results[result] += 1

    for client in [start_thread(send_requests) for _ in range(CLIENT_COUNT)]:
        client.join()
    return dict(results)


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
end = time.time() + DURATION
fork_in_node("app", run_server, end + CLIENT_TIMEOUT + 5)
time.sleep(0.5)
get_results = fork_in_node("lan-1", run_clients, end)
upgrade_count = 0
while time.time() < end - 1 and not IS_CONTROL:
    time.sleep(1)
    upgrade_count += upgrade_gateway(f"connector-{1 + upgrade_count % 2}")[0] == 0
results = get_results()
assert upgrade_count >= 5 or IS_CONTROL, "the upgrades failed"
report_verdict(
    set(results) == {"ECONNRESET"},
    f"outcomes at the clients after {upgrade_count} upgrades: {results}",
)
