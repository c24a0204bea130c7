"""A call gains at most 30 ms at p99, also on the TCP fallback (B5, FALL-2).

Trigger: a shop's only uplink has an RTT of 60 ms, blocks UDP, and loses 1% in each direction.
CONTROL=1 has no loss.
Expected: at most 1% of the round trips gain over 30 ms.
Failure: each lost segment delays its datagram, and the next ones, until TCP has repaired it.
"""

import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    launch_cluster_on_slow_links,
    start_call,
)

RTT_MS = 60

build_topology_with_uplinks(
    [[("lte", RTT_MS, 10, False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
drop_packets("iifname s1u0 meta l4proto udp")
launch_cluster_on_slow_links()
if not IS_CONTROL:
    drop_packets(*(f"{key} s1u0 numgen random mod 100 0" for key in ("iifname", "oifname")))
start_time = time.time()
late_fraction = 0
for record in start_call(1, start_time + 25)():
    numbers = [number for number, sent_at in record["sent"].items() if sent_at > start_time + 5]
    ages = [record["delivered"].get(number) for number in numbers]
    assert any(ages), "set-up failed: no call"
    late_fraction += sum(age is None or age > RTT_MS / 2000 + 0.03 for age in ages) / len(ages)
report_verdict(late_fraction <= 0.01, f"{late_fraction:.1%} of the round trips gained over 30 ms")
