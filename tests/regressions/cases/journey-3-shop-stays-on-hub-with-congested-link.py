"""A shop leaves a hub that loses packets, also if a queue precedes the loss (FAIL-7, LOAD-2).

Trigger: other traffic, such as a backup, overloads the link to the active hub. That link then has a
queue of 200 ms, and loses about a fifth of all packets. The shop's uplink and its standby are idle.
CONTROL=1 gives the link a buffer of 10 ms, with the same loss.
Expected: from 22 s after the overload began, 95% of a call arrives.
Failure: the shop keeps the hub, and the whole call is refused in both directions.
"""

import socket
import time

from harness.case import IS_CONTROL, get_option, report_verdict, sleep_until
from harness.cluster import (
    build_topology_with_uplinks,
    get_active_hub,
    launch_cluster_on_slow_links,
    start_call,
)
from harness.nodes import fork_in_node, run_shell
from harness.sockets import open_socket

LINK_BYTES_PER_S, PACKET_LENGTH, OVERLOAD_FACTOR = 1_250_000, 1242, 1.25
BUFFER_S = 0.01 if IS_CONTROL else get_option("BUFFER_S", 0.2)
GRACE_S = get_option("GRACE_S", 22)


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
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
launch_cluster_on_slow_links()
hub = get_active_hub("shop-1")
device, sink_address = hub.replace("-", ""), (f"172.20.{hub[-1]}.1", 9)
sink = open_socket(hub, bind=sink_address)
run_shell(
    "net",
    f"tc qdisc add dev {device} root handle 1: tbf rate {8 * LINK_BYTES_PER_S} burst 5k latency 1s;"
    f"tc qdisc add dev {device} parent 1:1 pfifo limit {int(BUFFER_S * LINK_BYTES_PER_S / 1000)}",
)
fault_time = time.time() + 3
end_time = fault_time + GRACE_S + 10
get_records = start_call(1, end_time)
sleep_until(fault_time)
fork_in_node("net", send_other_traffic, sink_address, end_time)
fractions = []
for record in get_records():
    numbers = [number for number, at in record["sent"].items() if at > fault_time + GRACE_S]
    fractions.append(sum(number in record["delivered"] for number in numbers) / len(numbers))
print(run_shell("net", f"tc -s qdisc show dev {device}"))
report_verdict(
    min(fractions) >= 0.95,
    f"{fractions[0]:.0%} of the call arrived upstream, and {fractions[1]:.0%} downstream; "
    f"the overloaded hub was {hub}, and the shop uses {get_active_hub('shop-1')}",
)
