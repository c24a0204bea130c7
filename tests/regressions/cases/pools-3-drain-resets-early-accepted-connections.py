"""A drain is an orderly exit, and a flow that one connector refuses opens on the next.

Trigger: a pool of two connectors, and a payment rule with `early_accept = true`. The shop has an
RTT of 200 ms and an open connection, so the drain lasts. Its connector gets SIGTERM while a till
starts a payment every 10 ms.
Expected: each payment is answered, through either connector.
Failure: the draining connector refuses the openings of one round trip. The shop has already
accepted these connections, and resets them.
CONTROL=1 omits `early_accept`.
"""

import collections
import json
import signal
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology_with_uplinks,
    launch_cluster_on_slow_links,
    run_operator_command,
    signal_gateway,
)
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import open_socket, start_echo_server, start_thread

PAYMENT_COUNT, PAYMENT_CLASS = 100, 'class = "payment"\n'
outcomes = collections.Counter()


def make_payment():
    try:
        with open_socket("lan-1", socket.SOCK_STREAM, timeout=8) as connection:
            connection.connect(PAYMENT_ENDPOINT)
            connection.send(b"x")
            outcome = "answered" if connection.recv(1) == b"x" else "end of stream"
    except OSError as error:
        outcome = get_error_name(error)
    outcomes[outcome] += 1


build_topology_with_uplinks(
    [[("lte", 200, 10, False)]], hub_count=2, connector_count=2, has_etcd=False
)
if not IS_CONTROL:
    policy_path = Path(f"{RUN_DIRECTORY}/d/policy.toml")
    policy = policy_path.read_text()
    assert PAYMENT_CLASS in policy, "set-up failed: no payment rule"
    policy_path.write_text(policy.replace(PAYMENT_CLASS, f"{PAYMENT_CLASS}early_accept = true\n"))
    assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster_on_slow_links()
start_echo_server("app", PAYMENT_ENDPOINT)
open_connection = open_socket("lan-1", socket.SOCK_STREAM, timeout=5)
open_connection.connect(ECHO_ENDPOINT)
open_connection.send(b"x")
time.sleep(2)
connector = json.loads(Path(f"{RUN_DIRECTORY}/shop-1.flow").read_text().splitlines()[-1])["peer"]

tills = []
for index in range(PAYMENT_COUNT):
    if index == PAYMENT_COUNT // 2:
        signal_gateway(connector, signal.SIGTERM)
    tills.append(start_thread(make_payment))
    time.sleep(0.01)
for till in tills:
    till.join()
report_verdict(outcomes["answered"] == PAYMENT_COUNT, f"the till saw {dict(outcomes)}")
