"""`diagnose throughput` reports what applications can get, also with a secondary hub.

Trigger: two services have one connector each. A partition leaves each connector one hub, so the
shop uses a secondary hub for one of them. Both such partitions have one turn.
Expected: the link's 20 Mbit/s in both directions.
Failure: 0.0 Mbit/s with status 0, because the load crosses one hub and the other's path is read.
CONTROL=1 leaves out the partitions.
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    build_topology,
    drop_packets,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, open_stream

STOCK_ADDRESS = "10.0.5.8"
STOCK_SERVICE = (
    f'\n[[service]]\nname = "stock"\nconnectors = ["connector-2"]\nprefixes = ["{STOCK_ADDRESS}"]\n'
)


def start_partition(cut_legs):
    """Cuts each (hub, connector), and returns a function that ends the fault."""
    legs = [(f"172.20.{hub}.1", f"172.21.{connector}.1") for hub, connector in cut_legs]
    matches = [f"ip saddr {a} ip daddr {b}" for leg in legs for a, b in (leg, leg[::-1])]
    end_partition = drop_packets(*([] if IS_CONTROL else matches))
    time.sleep(10)
    stall_s = max(get_longest_stall(stream, time.time() - 4) for stream in streams)
    assert stall_s < 2, "set-up failed: a service does not work"
    return end_partition


build_topology(shop_count=1, hub_count=2, has_etcd=False, has_lte=False, connector_workers=1)
run_shell("app", f"ip addr add {STOCK_ADDRESS}/24 dev eth0")
route_to_connectors([1])
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text().replace(', "connector-2"]', "]") + STOCK_SERVICE)
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()
streams = [open_stream("lan-1", "app", (it, 8591)) for it in (SERVER_ADDRESS, STOCK_ADDRESS)]
outcomes = []
for cut_legs in [(1, 2), (2, 1)], [(1, 1), (2, 2)]:
    end_partition = start_partition(cut_legs)
    status, output = run_operator_command("diagnose shop-1 throughput --duration 2s --json")
    results = json.loads(output.splitlines()[-1]) if status == 0 else []
    outcomes.append([round(result[it]["mbit"], 1) for result in results for it in ("up", "down")])
    end_partition()
    time.sleep(3)
has_passed = all(len(rates) == 2 and min(rates) > 10 for rates in outcomes)
report_verdict(has_passed, f"Mbit/s up and down in the two partitions: {outcomes}")
