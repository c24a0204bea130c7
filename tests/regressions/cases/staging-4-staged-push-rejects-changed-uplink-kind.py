"""A staged candidate that stops no traffic is promoted.

Trigger: the canary's uplink is declared as fiber. The candidate declares it as LTE, and keeps bulk
off fiber. A device sends on one bulk connection.
Expected: the push is promoted, and exits with 0.
Failure: it is rolled back with "the policy denies its traffic", although the connection never
stalls.
CONTROL=1 leaves out the link rule.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, launch_cluster, run_operator_command
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, open_stream

LINK_RULE = '\n[[link_rule]]\nclasses = ["bulk"]\ndeny = ["fiber"]\n'
UPLINK = '\n[[uplink]]\nname = "wan0"\nkind = "lte"\n'

build_topology(shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False)
launch_cluster(settling_time_s=6)
read_times = open_stream("lan-1", "app", (SERVER_ADDRESS, 9000))
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(UPLINK if IS_CONTROL else UPLINK + LINK_RULE)
started_at = time.time()
status, output = run_operator_command(
    "policy push policy.toml --shop shop-1 --watch 15s", timeout_s=60
)
stall_s = get_longest_stall(read_times, started_at)
assert stall_s < 2, "set-up failed: the candidate stops the connection"
report_verdict(
    status == 0,
    f"the longest stall was {stall_s} s; status {status}, {output.splitlines()[-1]!r}",
)
