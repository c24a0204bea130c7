"""A link rule's `prefer` orders links (POL-7).

Trigger: bulk prefers fiber, then the satellite, then LTE. An upload of 6.4 Mbit/s exceeds the
fiber's 4 Mbit/s. The satellite and LTE have 10 Mbit/s each.
CONTROL=1 prefers LTE to the satellite.
Expected: the second link carries more of the excess than the third.
Failure: LTE carries all of it, and the satellite none.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    launch_cluster_on_slow_links,
    run_operator_command,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_stream

UPLINKS = [("fiber", 20, 4, False), ("lte", 60, 10, False), ("satellite", 600, 10, False)]
ORDER = ["fiber", "lte", "satellite"] if IS_CONTROL else ["fiber", "satellite", "lte"]


def count_uploaded_kb():
    return {
        uplink[0]: int(run_shell("net", f"grep s1u{index}: /proc/net/dev").split(":")[1].split()[0])
        // 1000
        for index, uplink in enumerate(UPLINKS)
    }


build_topology_with_uplinks(
    [UPLINKS], hub_count=2, connector_count=1, has_etcd=False, connector_workers=1
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(f'\n[[link_rule]]\nclasses = ["bulk"]\nprefer = {ORDER}\n')
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster_on_slow_links()
open_stream("lan-1", "app", (SERVER_ADDRESS, 9100), write_size=40_000)
time.sleep(15)
start_kb = count_uploaded_kb()
time.sleep(15)
used_kb = {kind: count - start_kb[kind] for kind, count in count_uploaded_kb().items()}
report_verdict(used_kb[ORDER[1]] > used_kb[ORDER[2]], f"with {ORDER}, kB per link: {used_kb}")
