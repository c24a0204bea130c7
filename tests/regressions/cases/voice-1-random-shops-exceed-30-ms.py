"""A call gains at most 30 ms beside a transfer (B5, RT-11). This case runs in the simulator.

Trigger: the shops of `nestgate lab population --seed 600000` that miss the limit: slow LTE links,
the handover of a low-orbit satellite, and the first transfer through a policer.
CONTROL=1 runs three other shops of that population.
Expected: every shop's call is within 30 ms at p99, or within 12 ms of the call alone.
Failure: 32 to 48 ms.
"""

import subprocess

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict

SEEDS = range(600000, 600003) if IS_CONTROL else [600266, 600544, 600646, 600756, 600758]

failed_seeds = []
for seed in SEEDS:
    options = ["--seed", str(seed), "--count", "1", "--output-dir", RUN_DIRECTORY]
    result = subprocess.run(
        [BINARY, "lab", "population", *options], capture_output=True, check=False
    )
    assert result.returncode in (0, 1), f"set-up failed: exit status {result.returncode}"
    if result.returncode:
        failed_seeds.append(seed)
report_verdict(not failed_seeds, f"failed seeds: {failed_seeds}")
