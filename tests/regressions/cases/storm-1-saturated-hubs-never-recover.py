"""Saturated hubs do not recover after the traffic has ended. This case runs in the simulator.

Trigger: 40 shops of `failover-storm` start on three hubs that have 4% of a core each.
CONTROL=1 gives them 8%.
Expected: every accepted byte arrives, however late.
Failure: the shops' reactions to lost answers keep the hubs saturated, and no byte arrives for 10 s.
"""

import json
import os
import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict

TIMEOUT_S = 100
CPU_SPEED = os.environ.get("HUB_CPU_SPEED", "0.04")
REPLACEMENTS = {
    "count = 1050": "count = 40",
    "warmup_s = 20": "warmup_s = 5",
    "peer_rtt_ms = 2": f"peer_rtt_ms = 2\ncpu_speed = {0.08 if IS_CONTROL else CPU_SPEED}",
}

scenario = (Path(__file__).resolve().parents[3] / "scenarios/failover-storm.toml").read_text()
for old, new in REPLACEMENTS.items():
    assert old in scenario, f"set-up failed: the scenario has no {old!r}"
    scenario = scenario.replace(old, new)
scenario_path = Path(RUN_DIRECTORY, "scenario.toml")
scenario_path.write_text(scenario)
command = [BINARY, "lab", "sim", scenario_path, "--report-dir", RUN_DIRECTORY]
try:
    subprocess.run(command, capture_output=True, timeout=TIMEOUT_S, check=False)
except subprocess.TimeoutExpired:
    report_verdict(False, f"the simulated drain had not ended after {TIMEOUT_S} s")
report = json.loads(Path(RUN_DIRECTORY, "report.json").read_text())
lost_count = report["invariants"][1]["named_counts"]["lost_bytes"]
packet_rate = report["figures"]["hub_packets_per_s"]
report_verdict(lost_count == 0, f"{lost_count} lost_bytes; {packet_rate:.0f} packets/s at the hubs")
