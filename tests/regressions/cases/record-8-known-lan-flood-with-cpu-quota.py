"""A LAN flood makes a shop with a CPU quota discard voice silently and stall payments.

Trigger: the shop has 2 ms of CPU time per 100 ms (with 5 ms the call stops too, but is refused
in time), and one device sends 30 Mbit/s of video and bulk UDP to 10,000 ports for 12 s.
CONTROL=1 keeps the quota and leaves out the flood.
Expected: each voice datagram is delivered, or refused within 2 s; no payment stream stalls for
over 3 s.
Failure: voice datagrams are neither delivered nor refused, or refused late, and the call stops
for seconds.
"""

import itertools
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    launch_cluster_on_slow_links,
    limit_cpu,
    start_call,
)
from harness.nodes import fork_in_node
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, open_stream


def get_longest_gap(record, start_time):
    """Returns the longest time in seconds after start_time in which no sent datagram of the record
    was delivered.
    """
    sent = record["sent"]
    times = [
        start_time,
        *sorted(sent[it] for it in record["delivered"] if sent[it] > start_time),
        max(sent.values()),
    ]
    return round(max(later - earlier for earlier, later in itertools.pairwise(times)), 2)


def flood(end_time):
    video, bulk = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    video.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, 34 << 2)
    index = 0
    while time.time() < end_time:
        for _ in range(20):
            index = (index + 1) % 5000
            video.sendto(bytes(1000), (SERVER_ADDRESS, 21000 + index))
            bulk.sendto(bytes(1000), (SERVER_ADDRESS, 26000 + index))
        time.sleep(0.01)


build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]], hub_count=2, connector_count=1, has_etcd=False
)
launch_cluster_on_slow_links()
limit_cpu("shop-1", 2000)
payments = open_stream("lan-1", "app", (SERVER_ADDRESS, 8583))
get_call = start_call(1, time.time() + 20)
time.sleep(4)
fault_time = time.time()
if not IS_CONTROL:
    fork_in_node("lan-1", flood, fault_time + 12)
upstream, downstream = get_call()
silent_count = sum(
    it not in upstream["delivered"] and it not in upstream["refused"] for it in upstream["sent"]
)
late_count = sum(time_ - upstream["sent"][it] > 2 for it, time_ in upstream["refused"].items())
call_gap, payment_stall = (
    get_longest_gap(upstream, fault_time),
    get_longest_stall(payments, fault_time),
)
report_verdict(
    silent_count == late_count == 0 and max(call_gap, payment_stall) <= 3,
    f"of {len(upstream['sent'])} voice datagrams {len(upstream['delivered'])} delivered,"
    f" {silent_count} discarded silently, {late_count} refused after over 2 s; call gap {call_gap}"
    f" s; payment stall {payment_stall} s",
)
