"""Flows resume within 3 s of a hub's return, also on the TCP fallback (B3, FAIL-1, FALL-2).

Trigger: a shop has only a satellite that blocks UDP. Both hubs are cut off for 5 s, three times.
CONTROL=1 does not block UDP.
Expected: a download resumes within 3 s of the hubs' return; the median counts.
Failure: it needs 4 to 5 s.
"""

import statistics
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    get_lan_address,
    launch_cluster_on_slow_links,
)
from harness.sockets import get_longest_stall, open_stream

build_topology_with_uplinks(
    [[("satellite", 600, 10, False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
if not IS_CONTROL:
    drop_packets("iifname s1u0 meta l4proto udp")
launch_cluster_on_slow_links()
download = open_stream("app", "lan-1", (get_lan_address(1), 9100), write_size=1000)
time.sleep(4)
stalls = []
for _ in range(3):
    restore_hubs = drop_packets('iifname "hub*"', 'oifname "hub*"')
    time.sleep(5)
    restore_hubs()
    return_time = time.time()
    time.sleep(12)
    stalls.append(get_longest_stall(download, return_time))
report_verdict(
    statistics.median(stalls) <= 3, f"the download resumed {stalls} s after the hubs' return"
)
