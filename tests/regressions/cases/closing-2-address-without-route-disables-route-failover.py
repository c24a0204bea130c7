"""An address without a route does not disable the retry on the next connector (TCP-8, LOAD-7).

Trigger: the link between a shop's preferred connector and the servers goes down. Both connectors
have an `unreachable` route for an unused subnet of the service. A device connects to it every 3 s.
Expected: connections to a working server use the second connector (docs/transparency.md).
Failure: both connectors count as full, so the shop retries on the first, and connect() fails.
CONTROL=1 leaves out the device's connections.
"""

import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    find_preferred_connector,
    launch_cluster,
    route_to_connectors,
)
from harness.nodes import run_shell
from harness.sockets import is_echoed, start_thread

UNROUTED_ENDPOINT = ("10.0.99.1", ECHO_ENDPOINT[1])
CONNECTION_COUNT, RESULTS = 150, []


def probe_server():
    RESULTS.append(is_echoed("lan-1", ECHO_ENDPOINT, timeout=8))


build_topology(shop_count=1, hub_count=2, has_etcd=False, has_lte=False, has_delay=False)
for number in 1, 2:
    run_shell(f"connector-{number}", "ip route add unreachable 10.0.99.0/24")
launch_cluster()
preferred = find_preferred_connector(1)
route_to_connectors([3 - preferred])
run_shell("rt", f"ip link set dc{preferred} down")
wait_s = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT, timeout=5), 30)
assert wait_s is not None, "set-up failed: no connection uses the second connector"
threads = []
for index in range(CONNECTION_COUNT):
    if index % 30 == 5 and not IS_CONTROL:
        threads.append(start_thread(is_echoed, "lan-1", UNROUTED_ENDPOINT))
    threads.append(start_thread(probe_server))
    time.sleep(0.1)
for thread in threads:
    thread.join()
report_verdict(all(RESULTS), f"{RESULTS.count(False)} of {CONNECTION_COUNT} connections failed")
