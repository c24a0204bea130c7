"""A draining connector accepts a connection and resets it a quarter of a second later.

Trigger: a pool of two connectors, and a shop with an RTT of 200 ms. A till connects just as its
connector gets SIGTERM, while that connector's worker has no other stream. The server takes 1 s
to answer the payment.
CONTROL=1 keeps another connection of the shop open during the drain.
Expected: the payment finishes within drain_timeout_s, or the connector refuses the opening and
the shop opens it on the other connector.
Failure: connect() succeeds through the draining connector, which then resets the connection at
both ends.
"""

import atexit
import signal
import socket
import time

from harness.case import IS_CONTROL, get_error_name, get_option, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    PROCESSES,
    build_topology,
    get_published_metric,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
    signal_gateway,
)
from harness.nodes import NAMESPACE_PATHS, build_delay_line, run_shell, start_process
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import open_socket, start_socket_thread

ONE_WAY_DELAY_MS, ROUND_COUNT = get_option("DELAY_MS", 100), 4


def wait_for_pool():
    assert wait_until(lambda: sorted(map(get_published_metric, (1, 2))) == [10, 20], 15) is not None
    time.sleep(4)


def add_delay():
    run_shell("shop-1", "ip link del wan0")
    start_process(
        "net",
        build_delay_line(),
        NAMESPACE_PATHS["shop-1"],
        "wan0",
        NAMESPACE_PATHS["net"],
        "s1u0",
        str(ONE_WAY_DELAY_MS),
        "20",
        "100",
    )
    time.sleep(0.5)
    run_shell("net", "ip addr add 172.22.1.254/24 dev s1u0; ip link set s1u0 up")
    run_shell(
        "shop-1",
        "ip addr add 172.22.1.2/24 dev wan0; ip link set wan0 up; ip route add default via"
        " 172.22.1.254",
    )


def answer_payment(connection):
    with connection:
        if connection.recv(99):
            time.sleep(1)
            connection.sendall(b"approved")


def accept_connections(listener):
    while True:
        start_socket_thread(answer_payment, listener.accept()[0])


def send_payment():
    with open_socket("lan-1", socket.SOCK_STREAM, timeout=10) as till:
        try:
            till.connect(PAYMENT_ENDPOINT)
            till.sendall(b"payment")
            return till.recv(99).decode()
        except OSError as error:
            return get_error_name(error)


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
add_delay()
launch_cluster()
wait_for_pool()
first, second = sorted((1, 2), key=get_published_metric)
route_to_connectors([second])
listener = open_socket("app", socket.SOCK_STREAM, PAYMENT_ENDPOINT)
listener.listen()
start_socket_thread(accept_connections, listener)
outcomes = []
for _ in range(ROUND_COUNT):
    with open_socket("lan-1", socket.SOCK_STREAM, timeout=10) as other_connection:
        if IS_CONTROL:
            other_connection.connect(PAYMENT_ENDPOINT)
        signal_gateway(f"connector-{first}", signal.SIGTERM)
        outcomes.append(send_payment())
    PROCESSES[f"connector-{first}"].wait(35)
    launch_gateway(f"connector-{first}")
    wait_for_pool()
report_verdict(set(outcomes) == {"approved"}, f"payments that began with the drain: {outcomes}")
