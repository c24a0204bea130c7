"""A shop's last working connector takes new calls and connections in the first 10 s of its drain.

Trigger: the only connector has four workers. One shop has an open connection, so the drain lasts
30 s. The other shops start a payment and a call 2 s after SIGTERM.
Expected: each is answered (docs/operations.md, "Stopping and restarting").
Failure: a worker without streams ends its drain at once, and refuses its shops until the exit.
CONTROL=1 gives every shop an open connection.
"""

import signal
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    ECHO_ENDPOINT,
    PROCESS_IDS,
    SHOP_NUMBERS,
    build_topology,
    launch_cluster,
    signal_gateway,
)
from harness.nodes import is_alive
from harness.single_shop import PAYMENT_ENDPOINT, SERVER_ADDRESS
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread

VOICE_ENDPOINT = (SERVER_ADDRESS, 15000)


def echo_datagrams(server):
    while True:
        server.sendto(*server.recvfrom(999))


def list_refused_shops(address, kind):
    return [it for it in SHOP_NUMBERS if not is_echoed(f"lan-{it}", address, kind, timeout=0.7)]


def probe_shops():
    return (
        list_refused_shops(PAYMENT_ENDPOINT, socket.SOCK_STREAM),
        list_refused_shops(VOICE_ENDPOINT, socket.SOCK_DGRAM),
    )


build_topology(
    shop_count=5,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=4,
)
launch_cluster()
start_echo_server("app", PAYMENT_ENDPOINT)
start_socket_thread(echo_datagrams, open_socket("app", bind=VOICE_ENDPOINT))
assert probe_shops() == ([], []), "set-up failed: flows are refused before the drain"
connections = []
for shop in SHOP_NUMBERS if IS_CONTROL else [1]:
    connections.append(open_socket(f"lan-{shop}", socket.SOCK_STREAM, timeout=5))
    connections[-1].connect(ECHO_ENDPOINT)
time.sleep(1)
signal_gateway("connector-1", signal.SIGTERM)
time.sleep(2)
payments, calls = probe_shops()
assert is_alive(PROCESS_IDS["connector-1"]), "set-up failed: the drain has ended"
report_verdict(
    not payments and not calls, f"shops with a refused payment: {payments}; call: {calls}"
)
