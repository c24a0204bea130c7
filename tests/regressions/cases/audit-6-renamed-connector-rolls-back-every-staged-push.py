"""A staged candidate is promoted unless it causes a fault, a denial or no acknowledgement (POL-11).

Trigger: a version renames a connector, whose key and configuration stay. It serves as before.
Later, a harmless candidate is staged. CONTROL=1 keeps the name.
Expected: the candidate is promoted, because every gateway has applied and acknowledged it.
Failure: it is rolled back, as is every later one. The connector acknowledges under the name in its
configuration, and the command looks for the name in the policy.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, launch_cluster, run_operator_command

POLICY = Path(RUN_DIRECTORY, "d/policy.toml")

build_topology(2, 2, 1, has_etcd=False, has_lte=False, has_delay=False)
if not IS_CONTROL:
    POLICY.write_text(POLICY.read_text().replace('"connector-1"', '"east"'))
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
launch_cluster()
time.sleep(8)
POLICY.write_text(POLICY.read_text() + "\n# candidate\n")
command = "policy push policy.toml --percent 100 --watch 5s"
exit_status, output = run_operator_command(command, timeout_s=60)
report_verdict(exit_status == 0, output.splitlines()[-1])
