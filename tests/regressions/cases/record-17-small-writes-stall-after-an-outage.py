"""After an outage of the hubs, streams of small writes stay stalled for up to the outage's length.

Trigger: twelve connections, six in each direction, write 100 bytes every 3 to 5.5 ms with
TCP_NODELAY. All hubs are unreachable for 35 s. CONTROL=1 has the same outage and byte rates,
with writes of 10,000 bytes.
Expected: the senders block on a zero window, and every stream flows again within 3 s of the
hubs' return.
Failure: the gateway's socket drops segments inside its advertised window, so the sender's
retransmission timeout doubles throughout the outage. The buffered bytes arrive at once, and
then nothing for many seconds.
"""

import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    get_lan_address,
    launch_cluster_on_slow_links,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, open_stream

build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]], hub_count=2, connector_count=1, has_etcd=False
)
launch_cluster_on_slow_links()
factor = 100 if IS_CONTROL else 1
streams = [
    open_stream(client, server, (address, 8583), factor * (0.003 + 0.0005 * index), factor * 100)
    for client, server, address in (
        ("lan-1", "app", SERVER_ADDRESS),
        ("app", "lan-1", get_lan_address(1)),
    )
    for index in range(6)
]
time.sleep(2)
restore = drop_packets("ip saddr 172.20.0.0/16", "ip daddr 172.20.0.0/16")
time.sleep(35)
restore()
restore_time = time.time()
time.sleep(30)
stalls = [get_longest_stall(stream, restore_time) for stream in streams]
report_verdict(
    max(stalls) <= 3,
    f"longest stalls after the hubs' return: upstream {stalls[:6]} s, downstream {stalls[6:]} s",
)
