"""Random loss fails no payment in a shop's health (MON-6). This case runs in the simulator.

Trigger: `scenarios/lossy-links.toml`, with its payments on a tenth of the tills, so that each till
makes one. An unused till writes the lab's header and closes without an answer, which is a failure.
CONTROL=1 removes the loss.
Expected: no hub logs a failed payment.
"""

import os
import re
import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict

text = (Path(__file__).resolve().parents[3] / "scenarios/lossy-links.toml").read_text()
text = text.replace("per_min = 3\n", "per_min = 30\n").replace("till = 60", "till = 6")
if IS_CONTROL:
    text = re.sub(r", loss_(pct|burst) = \d+", "", text)
scenario = Path(RUN_DIRECTORY, "scenario.toml")
scenario.write_text(text)
command = [BINARY, "lab", "sim", scenario, "--report-dir", RUN_DIRECTORY]
environment = os.environ | {"NESTGATE_LOG": "info"}
exit_status = subprocess.run(command, env=environment, capture_output=True, check=False).returncode
assert exit_status in (0, 1), f"set-up failed: exit status {exit_status}"
log = Path(RUN_DIRECTORY, "gateways.log").read_text()
assert "shop health changed" in log, "set-up failed: the log has no health"
failure_count = len(re.findall(r"shop health changed.*payment", log))
report_verdict(failure_count == 0, f"{failure_count} lines name a failed payment")
