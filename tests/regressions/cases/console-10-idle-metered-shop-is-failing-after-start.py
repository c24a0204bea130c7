"""A shop that reaches its connector is not reported as `failing`.

Trigger: a shop whose only uplink is metered starts. There is no fault.
Expected: `healthy` 15 s after its first connection has worked.
Failure: `failing` with "reaches no connector of a service", for two minutes.
CONTROL=1 leaves the uplink unmetered.
"""

import json
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    launch_cluster,
    run_operator_command,
)

SHOP_COUNT = 3

build_topology_with_uplinks(
    [[("lte", 60, 10, not IS_CONTROL)]] * SHOP_COUNT, hub_count=2, connector_count=1, has_etcd=False
)
launch_cluster(settling_time_s=15)
for _ in range(3):
    output = run_operator_command(f"status --fleet operator.toml --worst {SHOP_COUNT} --json")[1]
    faults = [shop["health"]["faults"] for shop in json.loads(output)]
    if not any(faults):
        break
    time.sleep(1)
report_verdict(not any(faults), f"the faults of {SHOP_COUNT} shops whose traffic passes: {faults}")
