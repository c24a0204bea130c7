"""Flows resume within 3 s when a second fault hits the recovery from the first.

Trigger: four seeds of the simulator's `overlap` family, each with a lossy hub and a long RTT.
Expected: every seed passes its checks.
Failure: a flow stalls for over 3 s.
CONTROL=1 runs a seed that passes.
"""

import subprocess

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict

SEEDS = [1173] if IS_CONTROL else [23493, 28897, 28713, 34077]

failed_seeds = []
for seed in SEEDS:
    command = [BINARY, "lab", "fuzz", "--family", "overlap", "--count", "1", "--seed", str(seed)]
    result = subprocess.run(
        [*command, "--no-minimize"], cwd=RUN_DIRECTORY, capture_output=True, text=True
    )
    print(result.stdout, result.stderr)
    assert result.returncode in (0, 1), f"set-up failed: exit status {result.returncode}"
    if result.returncode:
        failed_seeds.append(seed)
report_verdict(not failed_seeds, f"failed seeds: {failed_seeds}")
