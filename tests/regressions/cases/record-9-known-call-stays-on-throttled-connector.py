"""An open call stays on a throttled connector and loses datagrams, although the pool's other
connector is idle.

Trigger: during a call and a download, the call's connector gets a CPU quota of 4 ms per 250 ms
for 45 s. The router follows the published routes, as with BGP. CONTROL=1 leaves out the quota.
Expected: shops react to a slow connector within 20 s, and a call can move, so from 25 s on the
call loses under 1% of its datagrams.
Failure: it keeps losing a large share until the end.
"""

import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    find_preferred_connector,
    launch_cluster_on_slow_links,
    limit_cpu,
    route_to_connectors,
    start_call,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_socket_thread


def download(end_time):
    def send_forever(connection):
        while True:
            connection.sendall(bytes(65536))

    listener = open_socket("app", socket.SOCK_STREAM, (SERVER_ADDRESS, 25000))
    listener.listen()
    client = open_socket("lan-1", socket.SOCK_STREAM)
    client.connect((SERVER_ADDRESS, 25000))
    start_socket_thread(send_forever, listener.accept()[0])
    while time.time() < end_time:
        client.recv(1 << 20)


def follow_published_routes(end_time):
    while time.time() < end_time:
        route_to_connectors([find_preferred_connector(1)])
        time.sleep(0.5)


build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]], hub_count=2, has_etcd=False, connector_workers=1
)
launch_cluster_on_slow_links()
connector, end_time = find_preferred_connector(1), time.time() + 48
get_call = start_call(1, end_time)
start_socket_thread(follow_published_routes, end_time)
start_socket_thread(download, end_time)
time.sleep(3)
if not IS_CONTROL:
    limit_cpu(f"connector-{connector}", 4000, 250_000)
fault_time = time.time()
loss_percentages = []
for record in get_call():
    sent = [it for it, time_ in record["sent"].items() if time_ > fault_time + 25]
    loss_percentages.append(
        round(100 * sum(it not in record["delivered"] for it in sent) / len(sent), 1)
    )
report_verdict(
    max(loss_percentages) < 1,
    f"from 25 s after the throttling, the call lost {loss_percentages} % (upstream, downstream)",
)
