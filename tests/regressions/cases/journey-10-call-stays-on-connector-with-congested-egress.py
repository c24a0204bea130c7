"""A call leaves a connector that cannot deliver it, in either direction (LOAD-2, RT-8).

Trigger: other traffic overloads the link from the call's connector to the hubs: a queue of 200 ms,
and little loss. The pool's other connector is idle, and is the servers' next hop.
CONTROL=1 overloads the link's other direction.
Expected: from 25 s after the overload began, 95% of the call arrives.
Failure: the call stays on that connector, and its datagrams toward the shop are refused.
"""

import socket
import time

from harness.case import IS_CONTROL, get_option, report_verdict, sleep_until
from harness.cluster import (
    build_topology_with_uplinks,
    find_preferred_connector,
    launch_cluster_on_slow_links,
    route_to_connectors,
    start_call,
)
from harness.nodes import fork_in_node, run_shell
from harness.sockets import open_socket

LINK_BYTES_PER_S, PACKET_LENGTH, OVERLOAD_FACTOR = 1_250_000, 1242, 1.02
BUFFER_S = 0.2
GRACE_S = get_option("GRACE_S", 25)


def send_other_traffic(address, end_time):
    sender, start_time, count = socket.socket(type=socket.SOCK_DGRAM), time.time(), 0
    sender.setsockopt(socket.SOL_SOCKET, 32, 16 << 20)  # SO_SNDBUFFORCE
    packets_per_s = OVERLOAD_FACTOR * LINK_BYTES_PER_S / PACKET_LENGTH
    while time.time() < end_time:
        while count < (time.time() - start_time) * packets_per_s:
            sender.sendto(bytes(PACKET_LENGTH - 42), address)
            count += 1
        time.sleep(0.001)


build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]],
    hub_count=2,
    connector_count=2,
    has_etcd=False,
    connector_workers=1,
)
launch_cluster_on_slow_links()
owner = find_preferred_connector(1)
route_to_connectors([3 - owner])
ends = [
    (f"connector-{owner}", "eth0", f"172.21.{owner}.1"),
    ("net", f"dc{owner}", f"172.21.{owner}.254"),
]
(node, device, _), (sink_node, _, sink_host) = ends[::-1] if IS_CONTROL else ends
sink_address = (sink_host, 9)
sink = open_socket(sink_node, bind=sink_address)
run_shell(
    node,
    f"tc qdisc add dev {device} root handle 1: tbf rate {8 * LINK_BYTES_PER_S} burst 5k "
    f"latency 1s; tc qdisc add dev {device} parent 1:1 "
    f"bfifo limit {int(BUFFER_S * LINK_BYTES_PER_S)}",
)
fault_time = time.time() + 3
end_time = fault_time + GRACE_S + 10
get_records = start_call(1, end_time)
sleep_until(fault_time)
fork_in_node(node, send_other_traffic, sink_address, end_time)
fractions = []
for record in get_records():
    numbers = [number for number, at in record["sent"].items() if at > fault_time + GRACE_S]
    fractions.append(sum(number in record["delivered"] for number in numbers) / len(numbers))
report_verdict(
    min(fractions) >= 0.95,
    f"{fractions[0]:.0%} of the call arrived upstream, and {fractions[1]:.0%} downstream",
)
