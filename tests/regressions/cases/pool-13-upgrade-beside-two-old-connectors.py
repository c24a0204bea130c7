"""The first upgrade in a pool of three connectors of the latest release resets no connection.

Trigger: the router sends a shop's packets to its second connector, while a server writes every
0.1 ms. The shop's first connector, which has the connection, is upgraded, in each of ROUNDS rounds.
CONTROL=1 runs the tested binary on all connectors.
Expected: the connection continues.
Failure: a connector that does not yet reach the upgraded one answers the server with a reset.
"""

import os
import time

from harness.case import BINARY, IS_CONTROL, get_option, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    get_lan_address,
    get_published_metric,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
)
from harness.nodes import is_alive
from harness.sockets import open_stream

OLD_BINARY = BINARY if IS_CONTROL else os.environ["LATEST_RELEASE_BINARY"]
CONNECTORS, ROUND_COUNT = (1, 2, 3), get_option("ROUNDS", 8)


def restart_connector(number):
    kill_gateway(f"connector-{number}")
    launch_gateway(f"connector-{number}", binary=OLD_BINARY)
    time.sleep(3)
    wait_s = wait_until(lambda: sorted(map(get_published_metric, CONNECTORS)) == [10, 20, 30], 15)
    assert wait_s is not None, "set-up failed: the connectors do not reach each other"


build_topology(
    shop_count=1, hub_count=2, connector_count=3, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
for number in CONNECTORS:
    restart_connector(number)
first, second, _ = sorted(CONNECTORS, key=get_published_metric)
route_to_connectors([second])
failed_count = 0
for index in range(ROUND_COUNT):
    if index:
        restart_connector(first)
    read_times = open_stream("app", "lan-1", (get_lan_address(1), 7000 + index), interval_s=0.0001)
    old_process_id = PROCESS_IDS[f"connector-{first}"]
    launch_gateway(f"connector-{first}", "--take-over")
    assert wait_until(lambda pid=old_process_id: not is_alive(pid), 15) is not None
    upgraded_at = time.time()

    def has_continued(times=read_times, start=upgraded_at):
        return not isinstance(times[-1], str) and times[-1] > start + 1

    failed_count += wait_until(has_continued, 6) is None
report_verdict(not failed_count, f"{failed_count} of {ROUND_COUNT} upgrades ended the connection")
