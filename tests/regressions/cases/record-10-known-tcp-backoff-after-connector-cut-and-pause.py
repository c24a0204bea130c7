"""TCP streams stay stalled long after a connector's faults have ended.

Trigger: the router sends the shop's prefix to the connector that does not own the flows (a
static route or an ECMP hash). The owner is cut off from the hubs and its peer for 7 s. 5.5 s
later it is paused for 2 s. CONTROL=1 sends the prefix to the owner, with the same faults.
Expected: both directions deliver within 3 s of the end of each fault.
Failure: a payment stream stalls for many seconds after the last fault, because the server's
retransmission timeout doubles.
"""

import signal
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    find_preferred_connector,
    get_lan_address,
    launch_cluster_on_slow_links,
    route_to_connectors,
    signal_gateway,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, open_stream

build_topology_with_uplinks([[("fiber", 20, 20, False)]], hub_count=2, has_etcd=False)
launch_cluster_on_slow_links()
owner = find_preferred_connector(1)
route_to_connectors([owner if IS_CONTROL else 3 - owner])
upstream = open_stream("lan-1", "app", (SERVER_ADDRESS, 8583))
downstream = open_stream("app", "lan-1", (get_lan_address(1), 8583))
time.sleep(2)
restore = drop_packets(f"ip saddr 172.21.{owner}.1", f"ip daddr 172.21.{owner}.1")
time.sleep(7)
restore()
restore_time = time.time()
time.sleep(5.5)
stalls_after_cut = [get_longest_stall(it, restore_time) for it in (upstream, downstream)]
signal_gateway(f"connector-{owner}", signal.SIGSTOP)
time.sleep(2)
signal_gateway(f"connector-{owner}", signal.SIGCONT)
resume_time = time.time()
time.sleep(20)
stalls_after_pause = [get_longest_stall(it, resume_time) for it in (upstream, downstream)]
report_verdict(
    max(stalls_after_cut + stalls_after_pause) <= 3,
    f"(upstream, downstream) stalled {stalls_after_cut} s after the cut's end, and"
    f" {stalls_after_pause} s after the pause's end",
)
