"""Routed UDP that is sent after a hub has crashed is discarded silently.

Trigger: a device sends 50 SIP datagrams a second (port 5060, which the default policy routes as
IP packets) on an otherwise idle link, and the shop's active hub is killed. CONTROL=1 kills no
hub.
Expected: "new sends are refused with backpressure, never silently discarded": each datagram
that is sent after the crash is delivered or draws an ICMP error.
Failure: all datagrams until the change of hub vanish, with no error on an IP_RECVERR socket,
and no drop is counted.
"""

import time

from harness.case import IS_CONTROL, report_verdict, sleep_until
from harness.cluster import (
    build_topology_with_uplinks,
    get_lan_address,
    kill_gateway,
    launch_cluster_on_slow_links,
    list_hubs,
)
from harness.nodes import fork_in_node
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import exchange_voice

build_topology_with_uplinks(
    [[("lte", 400, 10, False)]], hub_count=2, connector_count=1, has_etcd=False
)
launch_cluster_on_slow_links()
phone, server, start_time = (get_lan_address(1), 5060), (SERVER_ADDRESS, 5060), time.time() + 0.3
get_ends = [
    fork_in_node("lan-1", exchange_voice, phone, server, start_time, start_time + 10),
    fork_in_node("app", exchange_voice, server, phone, start_time + 0.1, start_time + 10),
]
hub = list_hubs(1)[0]
sleep_until(start_time + 4)
if not IS_CONTROL:
    kill_gateway(hub)
fault_time = time.time()
ends = [get_end() for get_end in get_ends]
silent_counts = []
for sender, receiver in ends, ends[::-1]:
    outcomes = {it[0] for it in receiver["received"]} | set(sender["refused"])
    silent_counts.append(
        sum(time_ > fault_time and it not in outcomes for it, time_ in sender["sent"].items())
    )
report_verdict(
    silent_counts == [0, 0],
    f"datagrams sent after the crash and neither delivered nor refused: {silent_counts} (upstream,"
    " downstream)",
)
