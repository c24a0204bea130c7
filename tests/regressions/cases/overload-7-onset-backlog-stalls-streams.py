"""Streams keep moving when calls alone exceed a connector (LOAD-1). This runs in the simulator.

Trigger: `calls-fill-connector` with 2.5% of a core, where a fifth of the calls' datagrams is lost.
CONTROL=1 leaves the scenario's 3%.
Expected: no stream stalls for over 3 s.
Failure: the packets that left before the first limit take longer than that to read.
"""

import json
import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict

SEEDS, MAX_STALL_MS = (153, 1, 2), 3000
SCENARIO = Path(__file__).resolve().parents[3] / "scenarios/overload/calls-fill-connector.toml"


def measure_stall_ms(seed):
    command = [BINARY, "lab", "sim", scenario_path, f"--seed={seed}", "--report-dir", RUN_DIRECTORY]
    subprocess.run(command, capture_output=True, check=False)
    return json.loads(Path(RUN_DIRECTORY, "report.json").read_text())["checks"][0]["value"]


scenario, scenario_path = SCENARIO.read_text(), Path(RUN_DIRECTORY, "scenario.toml")
assert "cpu_speed = 0.03\n" in scenario, "set-up failed: the scenario has another cpu_speed"
scenario_path.write_text(scenario if IS_CONTROL else scenario.replace("= 0.03\n", "= 0.025\n"))
stall_ms = max(map(measure_stall_ms, SEEDS))
report_verdict(stall_ms <= MAX_STALL_MS, f"the longest stall of a stream was {stall_ms:.0f} ms")
