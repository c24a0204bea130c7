"""After the link between two sites fails, shops use the one hub that does not reach their flows'
connector.

Trigger: each of two sites has a hub and a connector, and the link between the sites fails: each
hub then reaches only its own site's connector. Six shops reach both hubs. Some time before,
each connector was silent for 2 s, which has left every shop a session without flows to its
second connector. CONTROL=1 leaves out that earlier silence.
Expected: no open connection stalls for over 3 s, since one hub reaches its connector all the
time.
Failure: shops whose own hub and connector still reach each other move to the other hub, and
stay there. Their connections stall for 30 s, and are then reset.
"""

import signal
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    CONNECTOR_NUMBERS,
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    drop_packets,
    find_preferred_connector,
    launch_cluster_on_slow_links,
    list_hubs,
    signal_gateway,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, open_stream

build_topology_with_uplinks(
    [[("fiber", 20, 10, False)]] * 6, hub_count=2, has_etcd=False, connector_workers=1
)
launch_cluster_on_slow_links()
for connector in [] if IS_CONTROL else CONNECTOR_NUMBERS:
    signal_gateway(f"connector-{connector}", signal.SIGSTOP)
    time.sleep(2)
    signal_gateway(f"connector-{connector}", signal.SIGCONT)
    time.sleep(3)
time.sleep(3)
for shop in SHOP_NUMBERS:
    run_shell(
        "rt",
        f"ip route replace 10.128.{shop - 1}.0/24 via 10.0.{10 + find_preferred_connector(shop)}.2",
    )
streams = [open_stream(f"lan-{shop}", "app", (SERVER_ADDRESS, 8583)) for shop in SHOP_NUMBERS]
time.sleep(2)
# The sites are chosen so that the active hub and the connector of shop-1 share one.
hub, connector = int(list_hubs(1)[0][-1]), find_preferred_connector(1)
legs = [
    (f"172.20.{hub}.1", f"172.21.{3 - connector}.1"),
    (f"172.20.{3 - hub}.1", f"172.21.{connector}.1"),
]
fault_time = time.time()
drop_packets(
    *[
        f"ip saddr {source} ip daddr {destination}"
        for leg in legs
        for source, destination in (leg, leg[::-1])
    ]
)
time.sleep(35)
stalls = [get_longest_stall(stream, fault_time) for stream in streams]
report_verdict(max(stalls) <= 3, f"longest stall of each shop's connection in 35 s: {stalls} s")
