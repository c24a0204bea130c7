"""A reload of a gateway that is offline keeps the new process and its configuration.

Trigger: the only connector has been cut off for 15 s. The operator adds a [[forward]] to the
shop's file and runs `upgrade`, which may report that no traffic passes.
Expected: the new process stays (docs/upgrades.md), so the forward works once the connector is back.
Failure: the old process still counts its session as connected, so it rolls the new one back.
CONTROL=1 does not cut the connector off.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import ECHO_ENDPOINT, build_topology, launch_cluster, upgrade_gateway
from harness.nodes import set_node_cut
from harness.sockets import is_echoed

FORWARD_ENDPOINT = ("10.128.0.1", 8590)
FORWARD = '\n[[forward]]\ntransport = "tcp"\nlisten = "{}:{}"\ndestination = "{}:{}"\n'

build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
if not IS_CONTROL:
    set_node_cut("connector-1")
time.sleep(15)
with Path(RUN_DIRECTORY, "d/shop-1/config.toml").open("a") as file:
    file.write(FORWARD.format(*FORWARD_ENDPOINT, *ECHO_ENDPOINT))
_, output = upgrade_gateway("shop-1")
if not IS_CONTROL:
    set_node_cut("connector-1", False)
wait_s = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT), 30)
assert wait_s is not None, "set-up failed: no traffic after the outage"
has_forward = is_echoed("lan-1", FORWARD_ENDPOINT, timeout=5)
report_verdict(has_forward, f"the new forward works: {has_forward}; upgrade: {output[-250:]}")
