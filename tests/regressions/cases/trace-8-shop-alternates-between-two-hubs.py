"""A shop does not flap between hubs (FAIL-9, B10, RT-6).

Trigger: a shop has metered LTE and a satellite. LTE reaches only hub-1, as through a private APN,
and the satellite only hub-2. The shop has a call.
CONTROL=1 lets the satellite reach hub-1 too.
Expected: at most three changes of hub in 25 s, and 98% of the call.
Failure: each uplink's comparison prefers the other hub, so the shop changes twice a second.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    launch_cluster_on_slow_links,
    start_call,
)


def separate_nodes(uplink, hub):
    drop_packets(f"iifname {uplink} oifname {hub}", f"iifname {hub} oifname {uplink}")


def count_hub_changes():
    return Path(RUN_DIRECTORY, "shop-1.log").read_text().count("active hub changed")


build_topology_with_uplinks(
    [[("lte", 60, 10, True), ("satellite", 600, 10, False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
launch_cluster_on_slow_links()
separate_nodes("s1u0", "hub2")
if not IS_CONTROL:
    separate_nodes("s1u1", "hub1")
start_time = time.time()
get_records = start_call(1, start_time + 32)
time.sleep(10)
first_count = count_hub_changes()
fractions = []
for record in get_records():
    numbers = [number for number, sent_at in record["sent"].items() if sent_at > start_time + 10]
    fractions.append(sum(number in record["delivered"] for number in numbers) / len(numbers))
change_count = count_hub_changes() - first_count
report_verdict(
    change_count <= 3 and min(fractions) >= 0.98,
    f"{change_count} changes of hub in 25 s; {min(fractions):.0%} of the call was delivered",
)
