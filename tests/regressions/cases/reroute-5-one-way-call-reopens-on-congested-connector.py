"""A one-way call leaves a connector that cannot deliver it (LOAD-2, RT-8).

Trigger: as in journey-10, other traffic keeps a queue of 200 ms on the link from the shop's
connector to the hubs. The idle connector is the servers' next hop. Only the server sends, as in an
announcement.
Expected: from 25 s after the overload began, 95% of the call arrives.
Failure: the shop resets the flow, and the pool opens it on the same connector again, about once a
second.
CONTROL=1 lets the phone send too.
"""

import socket
import time

from harness.case import IS_CONTROL, get_option, report_verdict, sleep_until
from harness.cluster import (
    build_topology_with_uplinks,
    find_preferred_connector,
    get_lan_address,
    launch_cluster_on_slow_links,
    route_to_connectors,
)
from harness.nodes import fork_in_node, run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import exchange_voice, open_socket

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
node, device, sink_address = f"connector-{owner}", "eth0", (f"172.21.{owner}.254", 9)
sink = open_socket("net", bind=sink_address)
run_shell(
    node,
    f"tc qdisc add dev {device} root handle 1: tbf rate {8 * LINK_BYTES_PER_S} "
    "burst 5k latency 1s; "
    f"tc qdisc add dev {device} parent 1:1 bfifo limit {int(BUFFER_S * LINK_BYTES_PER_S)}",
)
fault_time = time.time() + 3
end_time = fault_time + GRACE_S + 10
phone, server = (get_lan_address(1), 16001), (SERVER_ADDRESS, 15001)
phone_start_time = time.time() + 1.5 if IS_CONTROL else end_time + 1
get_phone = fork_in_node("lan-1", exchange_voice, phone, server, phone_start_time, end_time)
get_server = fork_in_node("app", exchange_voice, server, phone, time.time() + 0.3, end_time)
sleep_until(fault_time)
fork_in_node(node, send_other_traffic, sink_address, end_time)
delivered = {number for number, _, _ in get_phone()["received"]}
assert delivered, "set-up failed: no call before the fault"
numbers = [number for number, at in get_server()["sent"].items() if at > fault_time + GRACE_S]
fraction = sum(number in delivered for number in numbers) / len(numbers)
report_verdict(fraction >= 0.95, f"{fraction:.0%} of the call arrived at the phone")
