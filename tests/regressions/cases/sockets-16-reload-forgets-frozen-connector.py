"""Published routes outrank a frozen connector's.

Trigger: as in edges-5, a connector freezes with metric 9, and the returning first choice publishes
8. The hubs then restart one at a time, and the running connector is reloaded, as in a rollout.
Expected: it still publishes the lowest metric, and payments pass with that route.
Failure: it returns to 10 for good. The frozen connector's 9 wins, and takes all replies.
CONTROL=1 does not restart the hubs.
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
    upgrade_gateway,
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
kill_gateway(f"connector-{first}")
time.sleep(4)
signal_gateway(f"connector-{second}", signal.SIGSTOP)
launch_gateway(f"connector-{first}")
assert wait_until(follow_best_route, 20) is not None, "set-up failed: edges-5"
for hub in [] if IS_CONTROL else ["hub-1", "hub-2"]:
    kill_gateway(hub)
    launch_gateway(hub)
    time.sleep(4)
assert upgrade_gateway(f"connector-{first}")[0] == 0, "set-up failed: no upgrade"
time.sleep(8)

wait_s = wait_until(follow_best_route, 10)
report_verdict(
    wait_s is not None,
    f"metric of the running connector: {get_published_metric(first)}, of the frozen one:"
    f" {get_published_metric(second)}; seconds until a connection works: {wait_s}",
)
