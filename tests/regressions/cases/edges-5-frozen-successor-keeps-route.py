"""Published routes outrank a frozen connector's.

Trigger: a pool of two. The shop's first connector is killed, so the second publishes metric 9.
The second then freezes (SIGSTOP), and the first starts again.
Expected: the running connector publishes the lowest metric, and payments pass with that route.
Failure: it publishes 10 for good. The frozen connector's 9 wins, and takes all replies.
CONTROL=1 freezes the second connector before the kill, while its metric is 20.
"""

import signal
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    CONNECTOR_NUMBERS,
    ECHO_ENDPOINT,
    build_topology,
    find_preferred_connector,
    get_published_metric,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
    signal_gateway,
)
from harness.sockets import is_echoed


def follow_best_route():
    """Does what BGP does with the metrics, and returns whether a connection then works."""
    route_to_connectors(
        [min(CONNECTOR_NUMBERS, key=lambda it: get_published_metric(it) or 1 << 32)]
    )
    return is_echoed("lan-1", ECHO_ENDPOINT, timeout=2)


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
first = find_preferred_connector(1)
second = 3 - first
if IS_CONTROL:
    signal_gateway(f"connector-{second}", signal.SIGSTOP)
kill_gateway(f"connector-{first}")
time.sleep(4)
signal_gateway(f"connector-{second}", signal.SIGSTOP)
launch_gateway(f"connector-{first}")

wait_s = wait_until(follow_best_route, 20)
report_verdict(
    wait_s is not None,
    f"metric of the running connector: {get_published_metric(first)}, of the frozen one:"
    f" {get_published_metric(second)}; seconds until a connection works: {wait_s}",
)
