"""`diagnose throughput` measures an uplink while one connector of a pool is down.

Trigger: the host of one of two connectors is cut off, and the shop's traffic uses the other.
Each connector has one turn.
Expected: status 0, with the link's 20 Mbit/s in both directions.
Failure: the test loads the silent connector's session, and ends with status 1 and "its release
may have no throughput test".
CONTROL=1 cuts off no connector.
"""

import json
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
)
from harness.nodes import set_node_cut
from harness.sockets import is_echoed

MIN_MBIT = 10

build_topology(shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False)
launch_cluster()
outcomes, has_passed = {}, True
for failed, working in (1, 2), (2, 1):
    route_to_connectors([working])
    if not IS_CONTROL:
        set_node_cut(f"connector-{failed}")
    time.sleep(8)
    seconds = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT), 10)
    assert seconds is not None, "set-up failed: the other connector does not serve the shop"
    status, output = run_operator_command("diagnose shop-1 throughput --duration 2s --json")
    results = json.loads(output.splitlines()[-1]) if status == 0 else []
    rates = [round(result[it]["mbit"], 1) for result in results for it in ("up", "down")]
    has_passed &= len(rates) == 2 and min(rates) > MIN_MBIT
    outcomes[f"connector-{failed}"] = rates or output.splitlines()[0]
    if not IS_CONTROL:
        set_node_cut(f"connector-{failed}", False)
    time.sleep(4)
report_verdict(has_passed, f"Mbit/s by the connector that is down: {outcomes}")
