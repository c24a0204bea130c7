"""Video and bulk of a shop that runs only every 0.6 s stall for over 3 s.

Trigger: a shop on fiber and LTE carries a camera's stream of 2 Mbit/s, a bulk transfer in each
direction and a call. A CPU quota of 6 ms per 600 ms then pauses it for up to 0.6 s at a time.
CONTROL=1 has 60 ms per 100 ms.
Expected: each stream makes progress at least every 3 s, since the shop runs five times in that
time.
Failure: the video stalls for up to the whole 40 s, and bulk for 5 to 8 s.
"""

import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    get_lan_address,
    launch_cluster_on_slow_links,
    limit_cpu,
    start_call,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, open_stream

build_topology_with_uplinks(
    [[("fiber", 20, 20, False), ("lte", 60, 10, False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
)
launch_cluster_on_slow_links()
streams = {
    "payment": open_stream("lan-1", "app", (SERVER_ADDRESS, 8583)),
    "video": open_stream("lan-1", "app", (SERVER_ADDRESS, 554), 0.033, 8000),
    "upload": open_stream("lan-1", "app", (SERVER_ADDRESS, 25000), 0, 65536),
    "download": open_stream("app", "lan-1", (get_lan_address(1), 25000), 0, 65536),
}
start_call(1, time.time() + 45)
time.sleep(4)
limit_cpu("shop-1", *((60_000, 100_000) if IS_CONTROL else (6_000, 600_000)))
fault_time = time.time()
time.sleep(40)
stalls = {name: get_longest_stall(stream, fault_time) for name, stream in streams.items()}
ended = {name: stream[-1] for name, stream in streams.items() if isinstance(stream[-1], str)}
report_verdict(
    max(stalls.values()) <= 3, f"longest stalls in s: {stalls}; streams that ended: {ended}"
)
