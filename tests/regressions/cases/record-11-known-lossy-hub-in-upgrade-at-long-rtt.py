"""Flows stall for over 3 s if a hub turns lossy during a connector's upgrade, at an RTT of 400 ms.

Trigger: eight shops have metered LTE (400 ms) and satellite (600 ms). The hub with the most
shops starts to lose 20% of its packets, and the connector is upgraded at the same time. Six
rounds. CONTROL=1 upgrades without the loss.
Expected: no payment stream stalls for over 3 s.
Failure: stalls of up to 3.8 s.
"""

import collections
import time

from harness.case import IS_CONTROL, report_verdict, sleep_until
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    drop_packets,
    launch_cluster_on_slow_links,
    list_hubs,
    upgrade_gateway,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, open_stream

build_topology_with_uplinks(
    [[("lte", 400, 10, True), ("satellite", 600, 5, False)]] * 8,
    hub_count=3,
    connector_count=1,
    has_etcd=False,
)
launch_cluster_on_slow_links()
streams = [open_stream(f"lan-{shop}", "app", (SERVER_ADDRESS, 8583)) for shop in SHOP_NUMBERS]
longest_stalls = []
for _ in range(6):
    time.sleep(5)
    hub = collections.Counter(list_hubs(shop)[0] for shop in SHOP_NUMBERS).most_common(1)[0][0]
    loss = f"172.20.{hub[-1]}.1 numgen random mod 100 < {0 if IS_CONTROL else 20}"
    restore = drop_packets(f"ip saddr {loss}", f"ip daddr {loss}")
    fault_time = time.time()
    assert upgrade_gateway("connector-1")[0] == 0, "the upgrade failed"
    sleep_until(fault_time + 9)
    longest_stalls.append(max(get_longest_stall(it, fault_time) for it in streams))
    restore()
report_verdict(
    max(longest_stalls) <= 3, f"longest stall of a payment stream in each round: {longest_stalls} s"
)
