"""In a pool of three connectors, a short fault between two of them resets live connections.

Trigger: the router sends the shop's prefix to the second connector in the shop's order (a
static route or an ECMP hash). The first one owns 30 busy connections. The network between these
two drops all packets for 2 s, three times; hubs, shop and the third connector are not affected.
CONTROL=1 has the same fault in a pool of two.
Expected: no connection is reset: "a TCP packet with no socket draws a reset only while all
connectors are reachable".
Failure: ECONNRESET at both applications.
"""

import collections
import random
import re
import socket
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import (
    CONNECTOR_NUMBERS,
    build_topology_with_uplinks,
    drop_packets,
    launch_cluster_on_slow_links,
    route_to_connectors,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_thread


def get_metric(connector):
    return int(
        re.search(
            r"metric (\d+)", run_shell(f"connector-{connector}", "ip route show table 28265")
        )[1]
    )


def exchange_bytes(end_time):
    try:
        with open_socket("lan-1", socket.SOCK_STREAM, timeout=20) as client:
            client.connect((SERVER_ADDRESS, 8590))
            while time.time() < end_time:
                client.sendall(b"x")
                assert client.recv(1)
                time.sleep(random.uniform(0.01, 0.2))
        outcomes.append("completed")
    except (OSError, AssertionError) as error:
        outcomes.append(get_error_name(error))


build_topology_with_uplinks(
    [[("fiber", 20, 10, False)]],
    hub_count=2,
    connector_count=2 if IS_CONTROL else 3,
    has_etcd=False,
    connector_workers=1,
)
launch_cluster_on_slow_links()
owner, second = sorted(CONNECTOR_NUMBERS, key=get_metric)[:2]
route_to_connectors([second])
outcomes = []
clients = [start_thread(exchange_bytes, time.time() + 24) for _ in range(30)]
addresses = f"172.21.{owner}.1", f"172.21.{second}.1"
for _ in range(3):
    time.sleep(4)
    restore = drop_packets(
        *[
            f"ip saddr {source} ip daddr {destination}"
            for source, destination in (addresses, addresses[::-1])
        ]
    )
    time.sleep(2)
    restore()
for client in clients:
    client.join()
report_verdict(
    set(outcomes) == {"completed"}, f"connections: {dict(collections.Counter(outcomes))}"
)
