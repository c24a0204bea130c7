"""`doctor` reports no conflict between listeners that a hub runs on one socket (EXIT-3).

Trigger: `init --hub ADDRESS:443`, so that enrollment and the TCP fallback share port 443.
Expected: `doctor` does not say that the port is in use.
Failure: it warns that shops whose network blocks UDP cannot use this hub.
CONTROL=1 uses port 7000.
"""

from harness.case import BINARY, IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.single_shop import build_single_shop

port = 7000 if IS_CONTROL else 443
build_single_shop(f"--hub 192.0.2.1:{port} --service 10.0.0.0/16 --uplink fiber=wan0")
output = run_shell("hub", f"'{BINARY}' doctor --config d/hub-1/config.toml 2>&1 || true")
assert "192.0.2.1:443" in output, f"set-up failed: {output}"
conflicts = [line for line in output.splitlines() if "already in use" in line]
report_verdict(not conflicts, f"conflicts: {conflicts}")
