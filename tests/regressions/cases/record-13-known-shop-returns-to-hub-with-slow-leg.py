"""A shop uses a hub whose leg to the connector is slow but alive, although its other hub is
healthy.

Trigger: the route between the shop's preferred hub and the connector changes to one with 200 ms
of delay each way.
CONTROL=1 gives the new route 1 ms.
Expected: the call continues through the other hub, with no gap of over 3 s.
Failure: the shop stays with that hub or returns to it, and from then on every datagram of the
call is refused.
"""

import itertools
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    build_topology_with_uplinks,
    launch_cluster_on_slow_links,
    list_hubs,
    start_call,
)
from harness.nodes import NAMESPACE_PATHS, build_delay_line, run_shell, start_process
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


build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]], hub_count=2, connector_count=1, has_etcd=False
)
launch_cluster_on_slow_links()
hub = list_hubs(1)[0]
hub_address = f"172.20.{hub[-1]}.1"
start_process(
    "net",
    build_delay_line(),
    NAMESPACE_PATHS[hub],
    "slow0",
    NAMESPACE_PATHS["connector-1"],
    "slow0",
    "1" if IS_CONTROL else "200",
    "100",
    "500",
)
wait_until(lambda: "slow0" in run_shell("connector-1", "cat /proc/net/dev"), 5)
for node in hub, "connector-1":
    run_shell(node, "ip link set slow0 up")
payments = open_stream("lan-1", "app", (SERVER_ADDRESS, 8583))
get_call = start_call(1, time.time() + 80)
time.sleep(3)
fault_time = time.time()
run_shell(hub, f"ip route add 172.21.1.1 dev slow0 src {hub_address}")
run_shell("connector-1", f"ip route add {hub_address} dev slow0 src 172.21.1.1")
gaps = [get_longest_gap(record, fault_time) for record in get_call()]
report_verdict(
    max(gaps) <= 3,
    f"longest gap of the call {gaps} s (upstream, downstream) in 77 s; payment stall"
    f" {get_longest_stall(payments, fault_time)} s; slow leg at {hub}, active hub at the end"
    f" {list_hubs(1)[0]}",
)
