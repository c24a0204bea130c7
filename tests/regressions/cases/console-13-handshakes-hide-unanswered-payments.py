"""A payment that gets no answer for 10 s counts as failed.

Trigger: the payment server completes each handshake, as a TLS front end does, and answers no
request. A till starts a payment every 4 s, and each waits 15 s for its answer.
Expected: the shop is `failing`.
Failure: it is `healthy`, with no failed payment, although all have failed.
CONTROL=1 leaves out the handshake.
"""

import contextlib
import json
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, launch_cluster, run_operator_command
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import open_socket, start_socket_thread

timeouts = []


def serve_till(connection):
    with connection:
        if not IS_CONTROL:
            connection.sendall(connection.recv(100))
        while connection.recv(65536):
            pass


def accept_connections(listener):
    while True:
        start_socket_thread(serve_till, listener.accept()[0])


def send_payment():
    with open_socket("lan-1", socket.SOCK_STREAM, timeout=15) as till:
        till.connect(PAYMENT_ENDPOINT)
        if not IS_CONTROL:
            till.send(bytes(100))
            till.recv(100)
            time.sleep(0.3)
        till.send(bytes(100))
        with contextlib.suppress(TimeoutError):
            till.recv(100)
            return
        timeouts.append(time.time())


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
listener = open_socket("app", socket.SOCK_STREAM, PAYMENT_ENDPOINT)
listener.listen()
start_socket_thread(accept_connections, listener)
for _ in range(10):
    start_socket_thread(send_payment)
    time.sleep(4)
output = run_operator_command("status --fleet operator.toml --worst 1 --json")[1]
shop = json.loads(output)[0]
assert len(timeouts) >= 5, "set-up failed: too few payments have timed out"
report_verdict(
    shop["level"] == "failing",
    f"{len(timeouts)} payments timed out after 15 s; the shop is {shop['level']}, and counts"
    f" {shop['health']['report']['failed_payment_count']}",
)
