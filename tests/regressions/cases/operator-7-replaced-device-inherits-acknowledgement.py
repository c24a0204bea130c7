"""Only a device that has applied a version counts as having acknowledged it.

Trigger: a shop's device is replaced by a new token. The new device enrolls, and is never
started.
Expected: `policy status --wait` times out, and `shops list` shows no version for the shop.
Failure: the revoked device's acknowledgement counts for the new one, so the status is 0.
CONTROL=1 pushes a version after the enrollment.
"""

import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, enter_namespace
from harness.single_host import is_shop_served, run_setup, start_on_host
from harness.sockets import start_echo_server


def run_nestgate(arguments, directory="d"):
    """Runs a command in `directory`, and returns its exit status and output."""
    with enter_namespace("host"):
        result = subprocess.run(
            [BINARY, *arguments.split()],
            cwd=f"{RUN_DIRECTORY}/{directory}",
            timeout=90,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    output = result.stdout.strip()
    print(f"$ nestgate {arguments}: status {result.returncode}: {output[:400]!r}")
    return result.returncode, output


add_node("host")
run_setup("init d", ".")
for gateway in "hub-1", "hub-2", "connector-1", "shop-1":
    start_on_host(gateway)
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"
run_setup("policy status --wait 10s")

with Path(f"{RUN_DIRECTORY}/d/token").open("w") as file:
    file.write(run_setup("shops token shop-1"))
run_setup("enroll replacement --token-file token")
assert wait_until(lambda: not is_shop_served(), 10) is not None, "set-up failed: no revocation"
if IS_CONTROL:
    run_setup("policy push policy.toml")
run_nestgate("shops list")
status, _ = run_nestgate("policy status --wait 3s")
report_verdict(
    status == 1, f"`policy status --wait` has status {status} for a device that never started"
)
