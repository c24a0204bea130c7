"""The data centre cannot reach an idle metered shop while a connector that the shop does not use
has no hub.

Trigger: a shop has one metered LTE uplink, and is idle. Its preferred connector works, and the
router sends the shop's prefix to it. The pool's other connector is cut off from the hubs, but
not from its peer. An application in the data centre connects to the shop six times, 8 s apart.
CONTROL=1 leaves out the cut.
Expected: each connection is answered within 3 s, through the preferred connector, which has a
session with the shop.
Failure: the preferred connector passes the SYNs to the one without a hub, and most connections
time out.
"""

import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    find_preferred_connector,
    get_lan_address,
    launch_cluster_on_slow_links,
    route_to_connectors,
)
from harness.sockets import is_echoed, start_echo_server

build_topology_with_uplinks([[("lte", 60, 10, True)]], hub_count=2, has_etcd=False)
launch_cluster_on_slow_links()
preferred = find_preferred_connector(1)
route_to_connectors([preferred])
start_echo_server("lan-1", (get_lan_address(1), 8583))
other_address = f"172.21.{3 - preferred}.1"
if not IS_CONTROL:
    drop_packets(
        f"ip saddr {other_address} ip daddr 172.20.0.0/16",
        f"ip daddr {other_address} ip saddr 172.20.0.0/16",
    )
outcomes = []
for _ in range(6):
    time.sleep(8)
    outcomes.append(is_echoed("app", (get_lan_address(1), 8583), timeout=3))
report_verdict(
    all(outcomes), f"{outcomes.count(False)} of {len(outcomes)} connections to the shop timed out"
)
