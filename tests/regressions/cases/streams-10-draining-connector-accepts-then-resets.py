"""A draining connector "takes no new flows, and lets its open ones finish" within
`drain_timeout_s` (30 s).

Trigger: a pool of two connectors. The shop's connector gets SIGTERM at a moment without open
connections, while a till starts a payment every 5 ms. The server answers each payment after 0.6
s.
Expected: each payment is answered, through either connector.
Failure: the draining connector accepts the openings of the next round trip, passes their
requests to the server, and resets them 0.25 s after the signal. The till cannot know that these
payments were made.
CONTROL=1 keeps another connection open during the drain.
"""

import collections
import json
import signal
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict
from harness.cluster import build_topology, launch_cluster, signal_gateway
from harness.single_shop import PAYMENT_ENDPOINT, SERVER_ADDRESS
from harness.sockets import is_echoed, open_socket, start_socket_thread, start_thread

PAYMENT_COUNT, RESPONSE_SECONDS = 40, 0.6
outcomes, requests = collections.Counter(), []


def serve_payment(connection):
    with connection:
        if request := connection.recv(1):
            requests.append(request)
            time.sleep(RESPONSE_SECONDS)
            connection.send(request)


def accept_payments(listener):
    while True:
        start_socket_thread(serve_payment, listener.accept()[0])


def make_payment():
    try:
        with open_socket("lan-1", socket.SOCK_STREAM, timeout=5) as connection:
            connection.connect(PAYMENT_ENDPOINT)
            connection.send(b"x")
            outcome = "answered" if connection.recv(1) == b"x" else "end of stream"
    except OSError as error:
        outcome = get_error_name(error)
    outcomes[outcome] += 1


build_topology(shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False)
launch_cluster()
listener = open_socket("app", socket.SOCK_STREAM, PAYMENT_ENDPOINT)
listener.listen(PAYMENT_COUNT)
start_socket_thread(accept_payments, listener)
assert is_echoed("lan-1", (SERVER_ADDRESS, 8590))
time.sleep(1.5)
connector = json.loads(Path(f"{RUN_DIRECTORY}/shop-1.flow").read_text().splitlines(True)[-1])[
    "peer"
]
if IS_CONTROL:
    other_connection = open_socket("lan-1", socket.SOCK_STREAM, timeout=5)
    other_connection.connect((SERVER_ADDRESS, 8590))

signal_gateway(connector, signal.SIGTERM)
tills = []
for _ in range(PAYMENT_COUNT):
    tills.append(start_thread(make_payment))
    time.sleep(0.005)
for till in tills:
    till.join()
time.sleep(1)
report_verdict(
    outcomes["answered"] == PAYMENT_COUNT,
    f"the server got {len(requests)} of {PAYMENT_COUNT} payments; the till saw {dict(outcomes)}",
)
