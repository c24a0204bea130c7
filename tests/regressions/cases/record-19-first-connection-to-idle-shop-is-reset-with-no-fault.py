"""With no fault at all, the data centre's first connection to an idle metered shop is opened
twice, and reset.

Trigger: a pool has two connectors, and the router follows the published routes. Eight shops
have one metered uplink (LTE 400 ms or satellite 600 ms), and are idle. The data centre opens
one connection to each. CONTROL=1 has one connector.
Expected: each request is answered, and each server accepts one connection.
Failure: servers accept two connections, and clients get ECONNRESET after the server has read
their request.
"""

import collections
import socket
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    find_preferred_connector,
    get_lan_address,
    launch_cluster_on_slow_links,
)
from harness.nodes import run_shell
from harness.sockets import open_socket, start_socket_thread, start_thread


def serve(listener):
    def answer(connection):
        with connection:
            while data := connection.recv(100):
                connection.sendall(data)

    while True:
        accepted.append(listener.accept()[0])
        start_socket_thread(answer, accepted[-1])


def send_request(shop):
    time.sleep(0.13 * shop)
    try:
        with open_socket("app", socket.SOCK_STREAM, timeout=20) as client:
            client.connect((get_lan_address(shop), 8583))
            client.sendall(b"request")
            outcomes.append("answered" if client.recv(100) == b"request" else "wrong answer")
    except OSError as error:
        outcomes.append(get_error_name(error))


accepted, outcomes = [], []
build_topology_with_uplinks(
    [[("lte", 400, 10, True)], [("satellite", 600, 5, True)]] * 4,
    hub_count=2,
    connector_count=1 if IS_CONTROL else 2,
    has_etcd=False,
)
launch_cluster_on_slow_links()
for shop in SHOP_NUMBERS:
    run_shell(
        "rt",
        f"ip route replace 10.128.{shop - 1}.0/24 via 10.0.{10 + find_preferred_connector(shop)}.2",
    )
    listener = open_socket(f"lan-{shop}", socket.SOCK_STREAM, (get_lan_address(shop), 8583))
    listener.listen()
    start_socket_thread(serve, listener)
time.sleep(8)
for client in [start_thread(send_request, shop) for shop in SHOP_NUMBERS]:
    client.join()
time.sleep(2)
report_verdict(
    set(outcomes) == {"answered"} and len(accepted) == len(outcomes),
    f"{len(outcomes)} clients: {dict(collections.Counter(outcomes))}; the servers accepted"
    f" {len(accepted)} connections",
)
