"""Connections that the data centre opens during a short outage of a shop's uplink are opened
twice, and reset.

Trigger: a pool has two connectors, and a static route leads to the shop's preferred one. The
shop's only uplink drops all packets for 4 s, while an application in the data centre opens ten
connections a second to it. CONTROL=1 has one connector, and the same outage.
Expected: each connect() waits and then succeeds, the request is answered, and the server
accepts each connection once.
Failure: clients get ECONNRESET, some after their request has reached the server, and the server
accepts extra connections.
"""

import collections
import socket
import threading
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    find_preferred_connector,
    get_lan_address,
    launch_cluster_on_slow_links,
    route_to_connectors,
)
from harness.sockets import open_socket, start_socket_thread, start_thread


def serve(listener):
    def answer(connection):
        with connection:
            while data := connection.recv(100):
                requests.add(data)
                connection.sendall(data)

    while True:
        accepted.append(listener.accept()[0])
        start_socket_thread(answer, accepted[-1])


def send_request(index):
    request = b"%10d" % index
    try:
        with open_socket("app", socket.SOCK_STREAM, timeout=20) as client:
            client.connect((get_lan_address(1), 8583))
            client.sendall(request)
            outcomes.append("answered" if client.recv(100) == request else "wrong answer")
    except OSError as error:
        time.sleep(1)
        outcomes.append(
            get_error_name(error)
            + (" after the server read the request" if request in requests else "")
        )


accepted, requests, outcomes = [], set(), []
build_topology_with_uplinks(
    [[("lte", 100, 10, False)]], hub_count=2, connector_count=1 if IS_CONTROL else 2, has_etcd=False
)
launch_cluster_on_slow_links()
route_to_connectors([find_preferred_connector(1)])
listener = open_socket("lan-1", socket.SOCK_STREAM, (get_lan_address(1), 8583))
listener.listen(999)
start_socket_thread(serve, listener)
clients = []
for _ in range(3):
    restore = drop_packets("ip saddr 172.22.1.2", "ip daddr 172.22.1.2")
    threading.Timer(4, restore).start()
    for _ in range(80):
        clients.append(start_thread(send_request, len(clients)))
        time.sleep(0.1)
for client in clients:
    client.join()
report_verdict(
    set(outcomes) == {"answered"} and len(accepted) == len(clients),
    f"{len(clients)} clients: {dict(collections.Counter(outcomes))}; the server accepted"
    f" {len(accepted)} connections",
)
