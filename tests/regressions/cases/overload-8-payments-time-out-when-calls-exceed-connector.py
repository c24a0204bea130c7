"""Payments succeed when calls alone exceed a connector (LOAD-1). This runs in the simulator.

Trigger: `calls-fill-connector` with four tills per shop and 2.5% of a core.
CONTROL=1 leaves the scenario's 3%.
Expected: no payment fails.
Failure: payments stall for longer than their timeout of 5 s.
"""

from harness.case import IS_CONTROL, report_verdict
from harness.simulator import read_scenario, replace_setting, simulate_checks

SEEDS = (153, 1, 2)
TILLS = """
[traffic.till]
class = "payment"
service = "reliable"
connection = "persistent"
per_min = 30
request_bytes = [300, 1200]
response_bytes = [200, 600]
timeout_s = 5

[[check]]
basis = "brief"
metric = "payments_failed"
max = 0
"""

scenario = read_scenario("overload/calls-fill-connector") + TILLS
scenario = replace_setting(scenario, "flows = { ", "flows = { till = 4, ")
if not IS_CONTROL:
    scenario = replace_setting(scenario, "cpu_speed = 0.03\n", "cpu_speed = 0.025\n")
failed_count = max(simulate_checks(scenario, seed)[-1]["value"] for seed in SEEDS)
report_verdict(failed_count == 0, f"{failed_count:.0f} payments failed in the worst shop")
