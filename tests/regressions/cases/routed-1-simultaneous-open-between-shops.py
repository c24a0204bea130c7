"""A simultaneous open between two shops connects, as through plain routers (TCP-6).

Trigger: a pool of two connectors. A device in each of two shops binds port 5060, and connects to
that port of the other during a 1 s outage of both uplinks. Neither listens.
Expected: one connection, on which each device gets the other's request.
Failure: ECONNREFUSED. Port 5060 is outside the range of connector-2, which replaces it, so the SYN
that the other device gets does not match its own.
CONTROL=1 has one connector, which keeps every port.
"""

import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.nodes import set_node_cut
from harness.sockets import open_socket, start_thread

ACCESS_RULE = (
    '\n[[segment]]\nname = "lan"\n\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
)
PORT, SHOPS = 5060, (1, 2)
OUTCOMES = {}


def exchange_requests(shop):
    source = get_lan_address(shop), PORT
    connection = open_socket(f"lan-{shop}", socket.SOCK_STREAM, source, timeout=12)
    try:
        connection.connect((get_lan_address(3 - shop), PORT))
        connection.send(b"request")
        OUTCOMES[shop] = "got a request" if connection.recv(100) else "end of stream"
    except OSError as error:
        OUTCOMES[shop] = get_error_name(error)


connector_count = 1 if IS_CONTROL else 2
build_topology(
    shop_count=2,
    hub_count=2,
    connector_count=connector_count,
    has_etcd=False,
    has_lte=False,
    min_preferred_connectors=connector_count,
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULE)
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
launch_cluster(settling_time_s=4)
for shop in SHOPS:
    set_node_cut(f"shop-{shop}", "wan0")
threads = [start_thread(exchange_requests, shop) for shop in SHOPS]
time.sleep(1)
for shop in SHOPS:
    set_node_cut(f"shop-{shop}", False)
for thread in threads:
    thread.join()
report_verdict(set(OUTCOMES.values()) == {"got a request"}, f"outcomes by shop: {OUTCOMES}")
