"""Flows resume within 3 s when a carrier drops a source port after two other faults (B3, FAIL-1).

Trigger: seed 70125 of the simulator's `overlap` family. The only uplink has an RTT of 392 ms and
reaches one hub. The connector restarts, and 0.1 s later the carrier drops the shop's port.
Expected: the seed passes its checks.
Failure: a flow stalls for 3.04 s.
CONTROL=1 runs a seed that passes.
"""

import subprocess

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict

SEEDS = [1173] if IS_CONTROL else [70125]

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
