"""`policy rollback N` pushes the rules of N, whatever was written to the store.

Trigger: the store's entry history/2 is overwritten with the content of history/1. No key is
used.
Expected: `policy rollback 2` fails, or pushes the rules of version 2.
Failure: it signs the rules of version 1 as "the text of version 2", and a denied flow passes.
CONTROL=1 leaves the entry alone.
"""

import shutil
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

# Versions 2 and 3 deny the flow that version 1 allows.
for addition in '\n[[access]]\naction = "deny"\nports = [8080]\n', "# version 3\n":
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
        file.write(addition)
    run_setup("policy push policy.toml")
run_setup("policy status --wait 10s")
assert not is_shop_served(), "set-up failed: the flow is not denied"

if not IS_CONTROL:
    shutil.copy(f"{RUN_DIRECTORY}/d/store/history/1", f"{RUN_DIRECTORY}/d/store/history/2")
status, _ = run_nestgate("policy rollback 2")
run_setup("policy status --wait 10s")
is_served = is_shop_served()
report_verdict(
    not is_served, f"rollback status {status}; the flow that 2 denies passes: {is_served}"
)
