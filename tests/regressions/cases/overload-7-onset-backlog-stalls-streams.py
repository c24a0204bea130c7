"""Streams keep moving when calls alone exceed a connector (LOAD-1). This runs in the simulator.

Trigger: `calls-fill-connector` with 2.5% of a core, where a fifth of the calls' datagrams is lost.
CONTROL=1 leaves the scenario's 3%.
Expected: no stream stalls for over 3 s.
Failure: the packets that left before the first limit take longer than that to read.
"""

from harness.case import IS_CONTROL, report_verdict
from harness.simulator import read_scenario, replace_setting, simulate_checks

SEEDS, MAX_STALL_MS = (153, 1, 2), 3000

scenario = read_scenario("overload/calls-fill-connector")
if not IS_CONTROL:
    scenario = replace_setting(scenario, "cpu_speed = 0.03\n", "cpu_speed = 0.025\n")
stall_ms = max(simulate_checks(scenario, seed)[0]["value"] for seed in SEEDS)
report_verdict(stall_ms <= MAX_STALL_MS, f"the longest stall of a stream was {stall_ms:.0f} ms")
