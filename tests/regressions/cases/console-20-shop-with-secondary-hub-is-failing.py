"""A shop that reaches the connectors of all its services is not `failing`.

Trigger: two services have one connector each. A partition leaves each connector one hub, so the
shop uses a secondary hub for one of them. The traffic of both services passes.
Expected: no fault `no_connector` or `service_down`.
Failure: `failing`, with "reaches no connector of a service", for the whole partition.
CONTROL=1 leaves out the partition.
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
start_partition([(1, 2), (2, 1)])
output = run_operator_command("status --fleet operator.toml --worst 1 --json")[1]
faults = json.loads(output)[0]["health"]["faults"]
report_verdict(
    not {"no_connector", "service_down"} & set(faults),
    f"both services work, and the faults are {faults}",
)
