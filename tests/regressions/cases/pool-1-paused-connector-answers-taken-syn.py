"""A connector that resumes after a pause answers a SYN that another connector has taken over.

Trigger: a pool of two connectors, and a shop at 200 ms RTT. Clients connect to a device, and the
connector that holds their SYNs is paused for 4.5 s, before the device's acceptance reaches it. The
route moves to the other connector for that time. CONTROL=1 leaves the pause out.
Expected: the other connector answers the retransmitted SYNs, and the connections keep working.
Failure: the resumed connector answers too. Its half-open sockets then reset the connections.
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
from harness.sockets import open_socket, receive_exactly, start_echo_server, start_thread

CLIENT_COUNT, PAUSE_S, DEVICE = 5, 4.5, (get_lan_address(1), 2222)


def exchange_messages(end_time):
    with open_socket("app", socket.SOCK_STREAM, timeout=15) as connection:
        try:
            connection.connect(DEVICE)
            while time.time() < end_time:
                connection.sendall(b"x")
                receive_exactly(connection, 1)
            outcomes["ok"] += 1
        except (OSError, EOFError) as error:
            outcomes[get_error_name(error)] += 1


build_topology_with_uplinks([[("lte", 200, 10, False)]], hub_count=2, has_etcd=False)
launch_cluster_on_slow_links()
start_echo_server("lan-1", DEVICE)
holder, outcomes = find_preferred_connector(1), collections.Counter()
route_to_connectors([holder])
clients = [start_thread(exchange_messages, time.time() + PAUSE_S + 4) for _ in range(CLIENT_COUNT)]
time.sleep(0.1)
if not IS_CONTROL:
    signal_gateway(f"connector-{holder}", signal.SIGSTOP)
route_to_connectors([3 - holder])
time.sleep(PAUSE_S)
signal_gateway(f"connector-{holder}", signal.SIGCONT)
route_to_connectors([holder])
for client in clients:
    client.join()
report_verdict(outcomes["ok"] == CLIENT_COUNT, f"connections: {dict(outcomes)}")
