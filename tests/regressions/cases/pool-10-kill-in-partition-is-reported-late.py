"""The connections of a connector that was killed during a partition are reset soon after it.

Trigger: the only connector is cut off from the hubs for 16 s, and killed at the start of that time.
CONTROL=1 kills it at the end instead.
Expected: the till's connection is reset within about 3 s after the partition. The case allows 7 s.
Failure: the hubs wait for the liveness FIN, whose retransmissions have backed off.
"""

import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, get_error_name, get_option, report_verdict
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    drop_packets,
    kill_gateway,
    launch_cluster,
)
from harness.sockets import open_socket

PARTITION_DURATION_S, MAX_DELAY_S = get_option("PARTITION_S", 16), 7
# Before Linux 6.15, the documented limit is the partition's duration.
if not Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists():
    MAX_DELAY_S += PARTITION_DURATION_S

build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
till = open_socket("lan-1", socket.SOCK_STREAM, timeout=30)
till.connect(ECHO_ENDPOINT)
end_partition = drop_packets("ip saddr 172.21.1.1", "ip daddr 172.21.1.1")
if not IS_CONTROL:
    kill_gateway("connector-1")
time.sleep(PARTITION_DURATION_S)
end_partition()
if IS_CONTROL:
    kill_gateway("connector-1")
ended_at = time.monotonic()
try:
    outcome = repr(till.recv(1))
except OSError as error:
    outcome = get_error_name(error)
delay_s = time.monotonic() - ended_at
report_verdict(
    outcome == "ECONNRESET" and delay_s < MAX_DELAY_S,
    f"the till saw {outcome} {delay_s:.1f} s after the partition",
)
