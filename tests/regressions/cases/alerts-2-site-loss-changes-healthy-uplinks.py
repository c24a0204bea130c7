"""The loss of a data centre changes nothing about a shop's healthy uplinks.

Trigger: four shops have fiber and metered LTE, both without loss. One of three sites, with a hub
and the only connector of a second service, is cut off for 25 s. CONTROL=1 cuts nothing.
Expected: no uplink changes to TCP, and no hub reports loss on LTE.
Failure: the shops keep changing their source ports for the silent hub. The paths to the working
hubs take that for a firewall that blocks UDP, and lose the packets to the previous ports.
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    drop_packets,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
)

STOCK_SERVICE = (
    '\n[[service]]\nname = "stock"\nconnectors = ["connector-2"]\nprefixes = ["10.9.0.0/16"]\n'
)


def get_lte_loss_pct():
    output = run_operator_command("status --fleet operator.toml --worst 4 --json")[1]
    healths = [shop["health"] for shop in json.loads(output) if shop["health"]]
    assert len(healths) == len(SHOP_NUMBERS), f"set-up failed: {output}"
    return max(health["uplinks"][1]["loss_pct"] for health in healths)


build_topology_with_uplinks(
    [[("fiber", 20, 20, False), ("lte", 60, 10, True)]] * 4, hub_count=3, has_etcd=False
)
route_to_connectors([1])
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text().replace(', "connector-2"]', "]") + STOCK_SERVICE)
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster(settling_time_s=5)
site = "{ 172.20.2.1, 172.21.2.1 }"
end_outage = drop_packets(*([] if IS_CONTROL else [f"ip saddr {site}", f"ip daddr {site}"]))
time.sleep(25)
end_outage()
losses_pct = []
for _ in range(8):
    time.sleep(1)
    losses_pct.append(get_lte_loss_pct())
logs = [Path(RUN_DIRECTORY, f"shop-{shop}.log").read_text() for shop in SHOP_NUMBERS]
change_count = sum(log.count("uplink changed its transport") for log in logs)
report_verdict(
    change_count == 0 and max(losses_pct) == 0,
    f"{change_count} changes of transport; up to {max(losses_pct):.1f}% of loss on LTE",
)
