"""A connector's drain resets no payment of a shop that still runs the previous release.

Trigger: a pool of two connectors of the tested binary, and a shop of LATEST_RELEASE_BINARY with an
RTT of 200 ms. Its connector gets SIGTERM while a till starts a payment every 10 ms, in turn through
a [[forward]] and with `early_accept`.
Expected: each payment is answered, as when all gateways run either release.
Failure: the connector refuses these openings, and the shop does not open them again.
CONTROL=1 runs the tested binary on the shop too.
"""

import collections
import os
import signal
import socket
import time
from pathlib import Path

from harness.case import (
    BINARY,
    IS_CONTROL,
    RUN_DIRECTORY,
    get_error_name,
    report_verdict,
    wait_until,
)
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology_with_uplinks,
    find_preferred_connector,
    launch_gateway,
    list_gateways,
    route_to_connectors,
    run_operator_command,
    signal_gateway,
)
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import is_echoed, open_socket, start_echo_server, start_thread

SHOP_BINARY = BINARY if IS_CONTROL else os.environ["LATEST_RELEASE_BINARY"]
PAYMENT_COUNT, PAYMENT_CLASS = 40, 'class = "payment"\n'
FORWARD_ENDPOINT = ("10.128.0.1", 8583)
FORWARD = '\n[[forward]]\ntransport = "tcp"\nlisten = "{}:{}"\ndestination = "{}:{}"\n'
outcomes, received_requests = [], []


def build_request(number):
    return b"%05d" % number * 400


def read_to_end(connection):
    return b"".join(iter(lambda: connection.recv(4096), b""))


def answer_payment(connection):
    with connection:
        received_requests.append(read_to_end(connection))
        connection.sendall(b"ok")


def accept_payments(listener):
    while True:
        start_thread(answer_payment, listener.accept()[0])


def make_payment(number):
    try:
        with open_socket("lan-1", socket.SOCK_STREAM, timeout=15) as connection:
            connection.connect([FORWARD_ENDPOINT, PAYMENT_ENDPOINT][number % 2])
            connection.sendall(build_request(number))
            connection.shutdown(socket.SHUT_WR)
            outcomes.append("answered" if read_to_end(connection) == b"ok" else "end of stream")
    except OSError as error:
        outcomes.append(get_error_name(error))


build_topology_with_uplinks(
    [[("lte", 200, 10, False)]], hub_count=2, connector_count=2, has_etcd=False
)
with Path(f"{RUN_DIRECTORY}/d/shop-1/config.toml").open("a") as file:
    file.write(FORWARD.format(*FORWARD_ENDPOINT, *PAYMENT_ENDPOINT))
policy_path = Path(f"{RUN_DIRECTORY}/d/policy.toml")
policy = policy_path.read_text()
assert PAYMENT_CLASS in policy, "set-up failed: no payment rule"
policy_path.write_text(policy.replace(PAYMENT_CLASS, f"{PAYMENT_CLASS}early_accept = true\n"))
assert run_operator_command("policy push policy.toml")[0] == 0
for gateway in list_gateways():
    launch_gateway(gateway, binary=SHOP_BINARY if gateway == "shop-1" else BINARY)
start_echo_server("app", ECHO_ENDPOINT)
wait_s = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT, timeout=4), 40)
assert wait_s is not None, "set-up failed: no tunnel"
time.sleep(3)
server = open_socket("app", socket.SOCK_STREAM, PAYMENT_ENDPOINT)
server.listen(PAYMENT_COUNT)
start_thread(accept_payments, server)
drained = find_preferred_connector(1)
route_to_connectors([3 - drained])

tills = []
for number in range(PAYMENT_COUNT):
    # The first openings are still on their way to the connector.
    if number == 2:
        signal_gateway(f"connector-{drained}", signal.SIGTERM)
    tills.append(start_thread(make_payment, number))
    time.sleep(0.01)
for till in tills:
    till.join()
expected_requests = [build_request(number) for number in range(PAYMENT_COUNT)]
report_verdict(
    outcomes == ["answered"] * PAYMENT_COUNT and sorted(received_requests) == expected_requests,
    f"the till saw {dict(collections.Counter(outcomes))}; the server got "
    f"{len(received_requests)} requests, {len(set(received_requests))} of them distinct",
)
