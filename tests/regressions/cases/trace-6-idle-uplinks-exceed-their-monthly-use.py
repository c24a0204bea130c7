"""An idle shop's only uplink uses 0.25 GB a month if it is metered, and else 2.1 GB (UPL-7).

Trigger: no fault. Three idle shops: metered LTE that blocks UDP, metered LTE with an RTT of 250 ms,
and an unmetered satellite.
CONTROL=1 gives all of them UDP and an RTT of 60 ms.
Expected: no shop uses over 1.1 times its figure.
Failure: they use about 0.7, 0.4 and 2.5 GB.
"""

import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    drop_packets,
    launch_cluster_on_slow_links,
)
from harness.nodes import run_shell

WINDOW_COUNT, WINDOW_S, MONTH_S, TOLERANCE = 5, 18, 30 * 86400, 1.1
UPLINKS = [("lte", 60, 10, True), ("lte", 250, 10, True), ("satellite", 600, 10, False)]
LIMITS_GB = [0.25, 0.25, 2.1]


def count_bytes(shop):
    line = run_shell("net", f"grep s{shop}u0: /proc/net/dev").split(":")[1].split()
    return int(line[0]) + int(line[8])


build_topology_with_uplinks(
    [
        [(kind, 60 if IS_CONTROL else rtt, mbit, is_metered)]
        for kind, rtt, mbit, is_metered in UPLINKS
    ],
    hub_count=4,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
if not IS_CONTROL:
    drop_packets("iifname s1u0 meta l4proto udp")
launch_cluster_on_slow_links()
samples = []
for _ in range(WINDOW_COUNT):
    start_counts = [count_bytes(shop) for shop in SHOP_NUMBERS]
    time.sleep(WINDOW_S)
    samples.append([count_bytes(shop) - start_counts[shop - 1] for shop in SHOP_NUMBERS])
# The least window excludes single events, such as a return to the preferred hub.
monthly_gb = [round(min(it) * MONTH_S / WINDOW_S / 1e9, 2) for it in zip(*samples, strict=True)]
report_verdict(
    all(used <= TOLERANCE * limit for used, limit in zip(monthly_gb, LIMITS_GB, strict=True)),
    f"the shops would use {monthly_gb} GB a month; the promise is {LIMITS_GB}",
)
