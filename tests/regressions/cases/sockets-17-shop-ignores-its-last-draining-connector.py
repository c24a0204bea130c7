"""A shop's last working connector takes new connections in the first 10 s of its drain.

Trigger: a pool of two. The shop's first connector has an open connection and gets SIGTERM, so its
drain lasts 30 s. After 1 s the second connector is killed.
Expected: a payment is answered through the draining one, which is now the last that works.
Failure: it times out. The shop stays on the dead connector.
CONTROL=1 kills the second connector before the drain.
"""

import signal
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    find_preferred_connector,
    kill_gateway,
    launch_cluster,
    route_to_connectors,
    signal_gateway,
)
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import is_echoed, open_socket, start_echo_server

build_topology(
    shop_count=1,
    hub_count=2,
    connector_count=2,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=1,
)
launch_cluster()
start_echo_server("app", PAYMENT_ENDPOINT)
first = find_preferred_connector(1)
route_to_connectors([first])
connection = open_socket("lan-1", socket.SOCK_STREAM, timeout=5)
connection.connect(ECHO_ENDPOINT)
if IS_CONTROL:
    kill_gateway(f"connector-{3 - first}")
    time.sleep(2)
signal_gateway(f"connector-{first}", signal.SIGTERM)
time.sleep(1)
kill_gateway(f"connector-{3 - first}")
time.sleep(2)
is_answered = is_echoed("lan-1", PAYMENT_ENDPOINT, timeout=6)
connection.send(b"x")
assert connection.recv(1) == b"x", "set-up failed: the drain has ended"
report_verdict(is_answered, f"the payment is answered: {is_answered}")
