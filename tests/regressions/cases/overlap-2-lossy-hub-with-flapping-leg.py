"""A satellite shop leaves a hub that loses 60% too late. This case runs in the simulator.

Trigger: `scenarios/overlap/lossy-hub-after-another.toml` on seeds 2 to 13. The loss also fails the
hub's leg for moments, which postpones or discards the shop's test of that hub.
CONTROL=1 runs the file's own seed.
Expected: no stream stalls for over 3 s.
Failure: stalls of up to 5.1 s on some seeds.
"""

import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict

SCENARIO = Path(__file__).resolve().parents[3] / "scenarios/overlap/lossy-hub-after-another.toml"

failed_seeds = []
for seed in [1] if IS_CONTROL else range(2, 14):
    command = [BINARY, "lab", "sim", SCENARIO, "--seed", str(seed), "--report-dir", RUN_DIRECTORY]
    exit_status = subprocess.run(command, capture_output=True, check=False).returncode
    assert exit_status in (0, 1), f"set-up failed: exit status {exit_status}"
    if exit_status:
        failed_seeds.append(seed)
report_verdict(not failed_seeds, f"failed seeds: {failed_seeds}")
