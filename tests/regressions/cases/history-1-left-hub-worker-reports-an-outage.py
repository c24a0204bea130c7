"""A shop that moves to another worker of its hub has no outage in its history (MON-1, MON-7).

Trigger: the hubs restart with two workers, and a push then moves about half of the shops to the
second. The first gets no notice, and logs each of them as offline.
CONTROL=1 omits the push.
Expected: no shop's history has the health `offline` after the push.
"""

import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    PROCESSES,
    build_topology,
    launch_cluster,
    launch_gateway,
    run_operator_command,
    signal_gateway,
)
from harness.single_shop import edit_config

SHOP_COUNT, HUBS = 8, ("hub-1", "hub-2")


def count_outages():
    """Returns the number of `offline` events in the history of each shop."""
    results = [run_operator_command(f"history shop-{it + 1}") for it in range(SHOP_COUNT)]
    assert all(exit_status == 0 for exit_status, _ in results), f"set-up failed: {results}"
    return [output.count("offline") for _, output in results]


build_topology(
    shop_count=SHOP_COUNT,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
)
launch_cluster()
for hub in HUBS:
    edit_config(hub, "workers = 1", "workers = 2")
    signal_gateway(hub, signal.SIGTERM)
    PROCESSES[hub].wait(15)
    launch_gateway(hub)
    time.sleep(4)
first_counts = count_outages()
if not IS_CONTROL:
    policy = Path(RUN_DIRECTORY, "d/policy.toml")
    policy.write_text(policy.read_text().replace("workers = 1", "workers = 2"))
    exit_status, output = run_operator_command("policy push policy.toml")
    assert exit_status == 0, output
time.sleep(15)
counts = [last - first for first, last in zip(first_counts, count_outages(), strict=True)]
logs = [Path(RUN_DIRECTORY, f"{hub}.log").read_text() for hub in HUBS]
report_verdict(
    max(counts) <= 0,
    f"outages in the histories: {counts}; in the logs: {[it.count('=offline') for it in logs]}",
)
