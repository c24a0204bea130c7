"""A call gains at most 30 ms at 90% load (B5), on hosts that pause. This runs in the simulator.

Trigger: `scenarios/radio-jitter.toml`, with the recorded pauses and holds of shared machines.
CONTROL=1 has no pauses.
Expected: the scenario's checks hold.
Failure: a call gains up to 41 ms, or its link is only 81% loaded.
"""

import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict

SCENARIO = Path(__file__).resolve().parents[3] / "scenarios/radio-jitter.toml"

failed_seeds = []
for seed in 6, 7:
    command = [BINARY, "lab", "sim", SCENARIO, "--seed", str(seed), "--report-dir", RUN_DIRECTORY]
    noise = [] if IS_CONTROL else ["--noise"]
    exit_status = subprocess.run(command + noise, capture_output=True, check=False).returncode
    assert exit_status in (0, 1), f"set-up failed: exit status {exit_status}"
    if exit_status:
        failed_seeds.append(seed)
report_verdict(not failed_seeds, f"failed seeds: {failed_seeds}")
