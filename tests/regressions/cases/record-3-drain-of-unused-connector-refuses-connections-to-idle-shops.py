"""While one connector drains, the data centre's connections to idle metered shops of the OTHER
connector are refused.

Trigger: a shop has one metered LTE uplink, and is idle. Its preferred connector works, and the
router sends the shop's prefix to it. The pool's other connector gets SIGTERM, as in a rolling
restart, and drains for 30 s because it has an open connection. An application in the data
centre connects to a listening port in the shop. CONTROL=1 sends no SIGTERM.
Expected: each connection is answered through the preferred connector.
Failure: ECONNREFUSED for the whole drain.
"""

import collections
import signal
import socket
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    find_preferred_connector,
    get_lan_address,
    launch_cluster_on_slow_links,
    route_to_connectors,
    signal_gateway,
)
from harness.sockets import open_socket, start_echo_server


def connect_to_shop():
    try:
        with open_socket("app", socket.SOCK_STREAM, timeout=3) as client:
            client.connect((get_lan_address(1), 8583))
            client.sendall(b"x")
            return "answered" if client.recv(1) else "EOF"
    except OSError as error:
        return get_error_name(error)


build_topology_with_uplinks(
    [[("lte", 60, 10, True)], [("fiber", 20, 10, False)]], hub_count=2, has_etcd=False
)
launch_cluster_on_slow_links()
preferred = find_preferred_connector(1)
route_to_connectors([preferred])
start_echo_server("lan-1", (get_lan_address(1), 8583))
# An application on a connector's own host always uses that connector. Its connection makes the
# drain last.
other = f"connector-{3 - preferred}"
start_echo_server("lan-2", (get_lan_address(2), 8583))
open_connection = open_socket(other, socket.SOCK_STREAM, (f"10.0.{13 - preferred}.2", 0), timeout=5)
open_connection.connect((get_lan_address(2), 8583))
if not IS_CONTROL:
    signal_gateway(other, signal.SIGTERM)
outcomes = []
for _ in range(4):
    time.sleep(6.5)
    outcomes.append(connect_to_shop())
report_verdict(
    set(outcomes) == {"answered"}, f"connections to the shop: {dict(collections.Counter(outcomes))}"
)
