"""A shop stays on a lossy hub because its other hub was lossy a moment ago, and bulk stalls for
many seconds.

Trigger: two hubs. The first loses 30% of its packets for 10 s, and recovers. 5 s later the
second loses 60%, so one hub is healthy at all times. Eight shops have one lossless uplink each
(600 or 400 ms), and a bulk stream of 60 kB/s in each direction.
CONTROL=1 leaves out the first hub's loss.
Expected: no stream stalls for over 3 s.
Failure: stalls of 4 to 7 s.
"""

import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    drop_packets,
    get_lan_address,
    launch_cluster_on_slow_links,
    list_hubs,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, open_stream


def start_loss(hub, percent):
    return drop_packets(
        *[
            f"ip {field} 172.20.{hub}.1 numgen random mod 100 < {percent}"
            for field in ("saddr", "daddr")
        ]
    )


build_topology_with_uplinks(
    [[("satellite", 600, 10, False)], [("lte", 400, 10, False)]] * 4,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
)
launch_cluster_on_slow_links()
streams = [
    open_stream(client, server, (address, 25000), write_size=3000)
    for shop in SHOP_NUMBERS
    for client, server, address in (
        (f"lan-{shop}", "app", SERVER_ADDRESS),
        ("app", f"lan-{shop}", get_lan_address(shop)),
    )
]
time.sleep(5)
first_hub = int(list_hubs(1)[0][-1])
restore = start_loss(first_hub, 0 if IS_CONTROL else 30)
time.sleep(10)
restore()
time.sleep(5)
second_hub = int(list_hubs(1)[0][-1])
fault_time = time.time()
start_loss(second_hub, 60)
time.sleep(20)
stalls = [get_longest_stall(stream, fault_time) for stream in streams]
report_verdict(max(stalls) <= 3, f"longest stall of each stream: {stalls} s")
