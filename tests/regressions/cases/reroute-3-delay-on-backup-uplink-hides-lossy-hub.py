"""A shop leaves a hub that loses packets on fiber, whatever the delay on its other uplink (FAIL-7).

Trigger: the route from the active hub to the shop's LTE address becomes 50 ms longer, which is
harmless. Later, the route between that hub and the shop's fiber loses 20%.
The standby loses nothing.
Expected: the shop moves to the standby within 15 s, and so stays on fiber.
Failure: every probe test runs on LTE, and passes. The shop keeps the hub, and its call uses LTE.
CONTROL=1 has the same loss, without the longer route.
"""

import time

from harness.case import IS_CONTROL, get_option, report_verdict, wait_until
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    get_active_hub,
    launch_cluster_on_slow_links,
    start_call,
)
from harness.delayed_route import add_delayed_route
from harness.nodes import run_shell

FIBER_ADDRESS, LTE_ADDRESS = "172.22.1.2", "172.23.1.2"
DELAY_MS, LOSS_PERCENT, TIMEOUT_S = 50, 20, get_option("TIMEOUT_S", 15)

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
start_call(1, time.time() + 15 + TIMEOUT_S)
time.sleep(3)
if not IS_CONTROL:
    run_shell("net", f"ip rule add iif hub{hub[-1]} to {LTE_ADDRESS} table 100")
time.sleep(10)
hub_address, sample = f"172.20.{hub[-1]}.1", f"numgen random mod 100 < {LOSS_PERCENT}"
drop_packets(
    f"ip saddr {FIBER_ADDRESS} ip daddr {hub_address} {sample}",
    f"ip saddr {hub_address} ip daddr {FIBER_ADDRESS} {sample}",
)
delay_s = wait_until(lambda: get_active_hub("shop-1") not in (hub, None), TIMEOUT_S)
report_verdict(delay_s is not None, f"seconds until the shop left {hub}: {delay_s}")
