"""A shop does not alternate between two hubs while nothing changes (FAIL-7, FAIL-9).

Trigger: the route from the active hub to the shop's LTE address becomes 100 ms longer. The shop's
only traffic is a call on fiber, where both hubs are perfect. No packet is lost.
Expected: at most one change of hub.
Failure: a test on LTE finds the hub lossy, and the retest on fiber clears it, again and again.
CONTROL=1 has no longer route.
"""

import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    get_active_hub,
    launch_cluster_on_slow_links,
    start_call,
)
from harness.delayed_route import add_delayed_route
from harness.nodes import run_shell

LTE_ADDRESS = "172.23.1.2"
DELAY_MS, DURATION_S = 100, get_option("DURATION_S", 100)

build_topology_with_uplinks(
    [[("fiber", 20, 20, False), ("lte", 60, 10, False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
add_delayed_route(DELAY_MS)
launch_cluster_on_slow_links()
hub = get_active_hub("shop-1")
end_time = time.time() + DURATION_S
start_call(1, end_time)
time.sleep(3)
if not IS_CONTROL:
    run_shell("net", f"ip rule add iif hub{hub[-1]} to {LTE_ADDRESS} table 100")
hubs = [hub]
while time.time() < end_time and len(hubs) < 4:
    if (hub := get_active_hub("shop-1")) not in (hubs[-1], None):
        hubs.append(hub)
    time.sleep(0.5)
report_verdict(len(hubs) <= 2, f"the shop used {hubs}")
