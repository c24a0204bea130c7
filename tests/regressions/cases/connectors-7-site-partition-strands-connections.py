"""After a partition between two sites, shops use the hub that does not reach their connections'
connector.

Trigger: two sites, each with one hub and one connector of a pool; the hubs lose the other
site's connector. Each shop has one quiet payment connection. It also has a session without
flows with the other connector, because each connector once paused for 1.5 s. CONTROL=1 leaves
those earlier pauses out.
Expected: every shop has a hub that reaches its connection's connector, so the next payment
takes under 3 s.
Failure: the session without flows counts as much as the one with flows. Some shops stay on the
wrong hub. Others, which the fault did not touch, call their hub lossy because the unused
connector does not answer through it, and move to the wrong hub. Their payments get no answer
for over 40 s, or the connection is reset after 30 s.
"""

import atexit
import signal
import socket
import time

from harness.case import IS_CONTROL, get_error_name, get_option, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    kill_gateway,
    launch_gateway,
    list_gateways,
    signal_gateway,
)
from harness.nodes import run_shell
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import is_echoed, open_socket, receive_exactly, start_echo_server, start_thread

SHOP_COUNT, TIMEOUT_SECONDS = 10, get_option("TIMEOUT", 10)


def send_payment(shop):
    started_at = time.time()
    try:
        connections[shop].sendall(bytes(100))
        receive_exactly(connections[shop], 100)
        outcome = "answered"
    except (OSError, EOFError) as error:
        outcome = get_error_name(error)
    outcomes[shop] = outcome, round(time.time() - started_at, 2)


build_topology(
    shop_count=SHOP_COUNT,
    hub_count=2,
    connector_count=2,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
shops, connections, outcomes = range(1, SHOP_COUNT + 1), {}, {}
for gateway in list_gateways():
    if gateway == "shop-1":
        time.sleep(2)  # A shop that starts before the connectors can have a session with each.
    launch_gateway(gateway)
start_echo_server("app", PAYMENT_ENDPOINT)
assert all(
    wait_until(lambda shop=shop: is_echoed(f"lan-{shop}", PAYMENT_ENDPOINT), 20) is not None
    for shop in shops
), "set-up failed: no tunnel"
for connector in () if IS_CONTROL else ("connector-1", "connector-2"):
    signal_gateway(connector, signal.SIGSTOP)
    time.sleep(1.5)
    signal_gateway(connector, signal.SIGCONT)
    time.sleep(3)
time.sleep(3)
for shop in shops:
    connections[shop] = open_socket(f"lan-{shop}", socket.SOCK_STREAM, timeout=TIMEOUT_SECONDS)
    connections[shop].connect(PAYMENT_ENDPOINT)
    send_payment(shop)
    time.sleep(0.13)
time.sleep(1.5)
for connector, hub in ("172.21.1.1", "172.20.2.1"), ("172.21.2.1", "172.20.1.1"):
    run_shell(
        "net",
        f"ip rule add from {connector} to {hub} blackhole; ip rule add from {hub} to {connector}"
        " blackhole",
    )
time.sleep(3)
for sender in [start_thread(send_payment, shop) for shop in shops]:
    sender.join()
print("outcome and seconds:", outcomes)
failed_count = sum(outcome != "answered" or seconds > 3 for outcome, seconds in outcomes.values())
report_verdict(
    failed_count == 0,
    f"{failed_count} of {SHOP_COUNT} shops got no answer within 3 s to a payment sent 3 s after the"
    " partition",
)
