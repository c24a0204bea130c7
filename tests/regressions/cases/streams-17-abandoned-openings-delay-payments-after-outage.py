"""Payments resume within 3 s of a hub's return, whatever other devices have done during the
outage.

Trigger: a shop with an uplink of 2 Mbit/s loses all hubs for 60 s. Meanwhile another device
makes 27,000 attempts to connect in the bulk class, and abandons each after 0.5 s. That is 30
per second in an outage of 15 minutes. It stops 6 s before the hubs return. A till starts a
payment 1 s before they return.
Expected: the payment is answered within 3 s of their return.
Failure: over 4 s. The shop first sends the opening and the reset of every abandoned attempt,
and the payment's opening waits behind them.
CONTROL=1 makes 1,000 attempts.
"""

import collections
import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict, sleep_until
from harness.cluster import build_topology, launch_cluster
from harness.nodes import fork_in_node, run_shell, set_node_cut
from harness.single_shop import PAYMENT_ENDPOINT, SERVER_ADDRESS
from harness.sockets import start_echo_server

ATTEMPT_COUNT = 1000 if IS_CONTROL else 27_000
OUTAGE_SECONDS, ATTEMPT_SECONDS, SECOND_DEVICE = 60, 54, "10.128.0.11"


def attempt_connections(start):
    pending = collections.deque()
    for index in range(ATTEMPT_COUNT):
        sleep_until(start + ATTEMPT_SECONDS * index / ATTEMPT_COUNT)
        connection = socket.socket()
        connection.setblocking(False)
        connection.bind((SECOND_DEVICE, 20000 + index))
        connection.connect_ex((SERVER_ADDRESS, 25000))
        pending.append((time.time(), connection))
        while pending[0][0] < time.time() - 0.5:
            pending.popleft()[1].close()


def make_payment():
    """Returns when the payment was answered, or None."""
    with (
        contextlib.suppress(OSError),
        socket.create_connection(PAYMENT_ENDPOINT, timeout=20) as connection,
    ):
        connection.send(b"x")
        return time.time() if connection.recv(1) == b"x" else None


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, fiber_mbit=2
)
run_shell("lan-1", f"ip addr add {SECOND_DEVICE}/24 dev eth0")
launch_cluster()
start_echo_server("app", PAYMENT_ENDPOINT)
for hub in "hub-1", "hub-2":
    set_node_cut(hub)
start = time.time()
fork_in_node("lan-1", attempt_connections, start)()
sleep_until(start + OUTAGE_SECONDS - 1)
get_answer_time = fork_in_node("lan-1", make_payment)
sleep_until(start + OUTAGE_SECONDS)
for hub in "hub-1", "hub-2":
    set_node_cut(hub, False)
returned_at = time.time()
answered_at = get_answer_time()
time.sleep(1)
if answered_at is None:
    report_verdict(False, "the payment was refused or timed out")
report_verdict(
    answered_at - returned_at <= 3,
    f"the payment was answered {answered_at - returned_at:.2f} s after the hubs returned",
)
