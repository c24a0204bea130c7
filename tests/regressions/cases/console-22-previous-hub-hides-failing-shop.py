"""The fleet status shows a shop as its present hub reports it.

Trigger: the active hub of an idle shop on a metered uplink loses its link to the shops. The shop
moves to the other hub, and the server refuses three payments.
Expected: `failing`.
Failure: `healthy`, from the outdated entry of the previous hub.
CONTROL=1 cuts off the standby hub.
"""

import json
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology_with_uplinks,
    drop_packets,
    launch_cluster,
    list_hubs,
    run_operator_command,
)
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import is_echoed


def get_shop():
    return json.loads(run_operator_command("status --fleet operator.toml --worst 1 --json")[1])[0]


uplinks = [("lte", 60, 10, True)]
build_topology_with_uplinks([uplinks], hub_count=2, connector_count=1, has_etcd=False)
launch_cluster(settling_time_s=6)
# A push makes the shop send a report.
assert run_operator_command("policy push policy.toml")[0] == 0
time.sleep(12)
assert get_shop()["level"] == "healthy", "set-up failed: the shop has a fault"
address = f"172.20.{list_hubs(1)[int(IS_CONTROL)][-1]}.1"
drop_packets(
    f"ip saddr {address} ip daddr 172.22.0.0/16", f"ip saddr 172.22.0.0/16 ip daddr {address}"
)
time.sleep(6)
assert is_echoed("lan-1", ECHO_ENDPOINT, timeout=5), "set-up failed: no failover"
assert not any(is_echoed("lan-1", PAYMENT_ENDPOINT) for _ in range(3))
wait_until(lambda: get_shop()["level"] == "failing", 10)
shop = get_shop()
report_verdict(
    shop["level"] == "failing",
    f"the shop is on {list_hubs(1)[0]}; the status says {shop['level']} on {shop['hub']}",
)
