"""A hub crash during a shop's upgrade stalls flows for over 4 s on a satellite link.

Trigger: a shop with one satellite uplink (600 ms, no loss) is upgraded in place, and its active
hub is killed 2 s later. The standby hub is healthy. CONTROL=1 upgrades without the crash.
Expected: "the 3 s also hold during an upgrade or restart": no payment stream stalls for over 3
s.
Failure: a stall of about 4.3 s.
"""

import threading
import time

from harness.case import IS_CONTROL, report_verdict, sleep_until
from harness.cluster import (
    build_topology_with_uplinks,
    get_lan_address,
    kill_gateway,
    launch_cluster_on_slow_links,
    list_hubs,
    upgrade_gateway,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, open_stream

build_topology_with_uplinks(
    [[("satellite", 600, 5, False)]], hub_count=2, connector_count=1, has_etcd=False
)
launch_cluster_on_slow_links()
streams = [
    open_stream("lan-1", "app", (SERVER_ADDRESS, 8583)),
    open_stream("app", "lan-1", (get_lan_address(1), 8583)),
]
time.sleep(5)
hub, start_time = list_hubs(1)[0], time.time()
if not IS_CONTROL:
    threading.Timer(2, kill_gateway, [hub]).start()
assert upgrade_gateway("shop-1")[0] == 0, "the upgrade failed"
sleep_until(start_time + 10)
stalls = [get_longest_stall(stream, start_time) for stream in streams]
report_verdict(max(stalls) <= 3, f"longest stall {stalls} s (upstream, downstream)")
