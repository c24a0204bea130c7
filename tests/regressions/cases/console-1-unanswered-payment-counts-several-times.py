"""A failed payment counts once, and a shop is `failing` only after three of them.

Trigger: the server answers nothing. In shop-1, two tills each send one request and give up after
3 s. In shop-2, one till sends one request in three writes, and gives up after 12 s.
Expected: 2 and 1 failed payments, and both shops are `degraded`.
Failure: each shop reports 4, and is `failing` with "payments fail".
CONTROL=1 sends the payments to a closed port, so that they fail at once.
"""

import contextlib
import json
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, launch_cluster, run_operator_command
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import open_socket, start_socket_thread, start_thread

EXPECTED = {"shop-1": (2, "degraded"), "shop-2": (1, "degraded")}


def discard_bytes(connection):
    with connection:
        while connection.recv(65536):
            pass


def accept_connections(listener):
    while True:
        start_socket_thread(discard_bytes, listener.accept()[0])


def send_payment(node, write_count, timeout_s):
    till = open_socket(node, socket.SOCK_STREAM, timeout=timeout_s)
    with contextlib.suppress(OSError), till:
        till.connect(PAYMENT_ENDPOINT)
        for _ in range(write_count):
            till.send(bytes(50))
            time.sleep(0.3)
        till.recv(100)


build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
if not IS_CONTROL:
    listener = open_socket("app", socket.SOCK_STREAM, PAYMENT_ENDPOINT)
    listener.listen()
    start_socket_thread(accept_connections, listener)
start_thread(send_payment, "lan-2", 3, 12)
for _ in range(2):
    send_payment("lan-1", 1, 3)
time.sleep(16)
output = run_operator_command("status --fleet operator.toml --worst 2 --json")[1]
actual = {
    shop["name"]: (shop["health"]["report"]["failed_payment_count"], shop["level"])
    for shop in json.loads(output)
}
report_verdict(actual == EXPECTED, f"failed payments and health: {actual}, expected {EXPECTED}")
