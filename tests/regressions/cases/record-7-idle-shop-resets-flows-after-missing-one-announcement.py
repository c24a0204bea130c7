"""An idle metered shop resets the connections of a healthy connector, after it has missed one
announcement of its hub.

Trigger: shops on metered LTE each hold an idle TCP connection. Their connector is paused for 8
s. Just as it resumes, the downlinks lose all packets for 0.4 s. CONTROL=1 leaves out that loss.
Expected: the connections survive, because only 30 s of a connector's silence may reset them.
Failure: 22 s after the connector has resumed, the shops end its session with `peer_timeout`,
and the connections are reset.
"""

import collections
import signal
import socket
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    drop_packets,
    find_preferred_connector,
    launch_cluster_on_slow_links,
    route_to_connectors,
    signal_gateway,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket


def exchange_byte(client):
    try:
        client.sendall(b"x")
        return "answered" if client.recv(1) else "EOF"
    except OSError as error:
        return get_error_name(error)


build_topology_with_uplinks(
    [[("lte", 60, 10, True)]] * 5, hub_count=2, has_etcd=False, connector_workers=1
)
launch_cluster_on_slow_links()
connectors = {shop: find_preferred_connector(shop) for shop in SHOP_NUMBERS}
connector = collections.Counter(connectors.values()).most_common(1)[0][0]
route_to_connectors([connector])
clients = [
    open_socket(f"lan-{shop}", socket.SOCK_STREAM, timeout=10)
    for shop in SHOP_NUMBERS
    if connectors[shop] == connector
]
for client in clients:
    client.connect((SERVER_ADDRESS, 8590))
time.sleep(6)
signal_gateway(f"connector-{connector}", signal.SIGSTOP)
time.sleep(8)
restore = (lambda: None) if IS_CONTROL else drop_packets("ip daddr 172.22.0.0/16")
signal_gateway(f"connector-{connector}", signal.SIGCONT)
time.sleep(0.4)
restore()
time.sleep(35)
outcomes = [exchange_byte(client) for client in clients]
report_verdict(
    set(outcomes) == {"answered"},
    "35 s after the connector resumed, the idle connections gave"
    f" {dict(collections.Counter(outcomes))}",
)
