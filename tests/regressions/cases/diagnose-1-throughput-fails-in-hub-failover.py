"""`diagnose` survives the failure of a hub.

Trigger: the shop's active hub is killed during `diagnose throughput`.
Expected: status 0, with a rate for both directions.
Failure: status 1, because "the shop has moved".
CONTROL=1 kills the standby hub.
"""

import json
import threading

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import PROCESSES, build_topology, launch_cluster, run_operator_command

build_topology(shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False)
launch_cluster()
status, output = run_operator_command("diagnose shop-1 status --json")
assert status == 0, output
tunnels = json.loads(output)[0]["workers"][0]["tunnels"]
hub = next(it["peer"] for it in tunnels if it["active"] != IS_CONTROL)
threading.Timer(3, PROCESSES[hub].kill).start()
status, output = run_operator_command(
    "diagnose shop-1 throughput --duration 6s --json", timeout_s=60
)
results = json.loads(output.splitlines()[-1]) if status == 0 else []
rates = [result[direction]["mbit"] for result in results for direction in ("up", "down")]
report_verdict(len(rates) == 2 and min(rates) > 0, f"status {status}: {rates or output}")
