"""A TIME_WAIT socket on the connector at the next hop captures a new connection that another
connector owns.

Trigger: a pool of two connectors, with the route to the shop's second connector (static or
ECMP). While the first connector is restarted with a drain, a client in the data centre makes
short connections to a device that closes first, as an HTTP server does. After the restart the
client uses the same source ports again, which its kernel permits because it has no TIME_WAIT
socket. CONTROL=1 uses other source ports.
Expected: any connector accepts packets for any shop, so each request is answered.
Failure: connect() succeeds through the first connector, but the second connector's kernel
delivers all further packets to its TIME_WAIT socket. The request never arrives.
"""

import atexit
import signal
import socket
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    PROCESSES,
    build_topology,
    get_lan_address,
    get_published_metric,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
    signal_gateway,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_socket_thread

DEVICE, PORTS = (get_lan_address(1), 80), range(40000, 40005)


def wait_for_pool():
    assert wait_until(lambda: sorted(map(get_published_metric, (1, 2))) == [10, 20], 15) is not None
    time.sleep(2)


def answer_request(connection):
    with connection:
        connection.recv(99)
        connection.sendall(b"answer")


def accept_connections(listener):
    while True:
        start_socket_thread(answer_request, listener.accept()[0])


def send_request(source_port):
    with open_socket(
        "app", socket.SOCK_STREAM, (SERVER_ADDRESS, source_port), timeout=5
    ) as connection:
        try:
            connection.connect(DEVICE)
            connection.sendall(b"request")
            return (
                "ok"
                if connection.recv(99) == b"answer" and connection.recv(1) == b""
                else "wrong answer"
            )
        except OSError as error:
            return get_error_name(error)


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
wait_for_pool()
first, second = sorted((1, 2), key=get_published_metric)
route_to_connectors([second])
listener = open_socket("lan-1", socket.SOCK_STREAM, DEVICE)
listener.listen()
start_socket_thread(accept_connections, listener)
signal_gateway(f"connector-{first}", signal.SIGTERM)
PROCESSES[f"connector-{first}"].wait(35)
time.sleep(3)
assert all(send_request(port) == "ok" for port in PORTS), (
    "set-up failed: no answer during the restart"
)
launch_gateway(f"connector-{first}")
wait_for_pool()
results = [send_request(port + 100 * IS_CONTROL) for port in PORTS]
report_verdict(set(results) == {"ok"}, f"requests after the restart: {results}")
