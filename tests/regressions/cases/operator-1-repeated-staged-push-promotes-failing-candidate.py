"""A staged push rolls back a candidate under which its canaries fail.

Trigger: the operator interrupts a staged push, which leaves the candidate staged, and repeats
the command. The candidate gives the service to a connector that does not run.
Expected: the second command rolls back, or refuses to start. The other shop keeps its service.
Failure: it takes the candidate's own faults as the baseline, and promotes the candidate to the
fleet.
CONTROL=1 runs the staged push once, without the interruption.
"""

import signal
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, enter_namespace, start_process
from harness.single_host import run_setup, start_on_host
from harness.sockets import is_echoed, start_echo_server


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


def is_shop_served():
    """Whether a connection through the forward of shop-1, which is no canary, is answered."""
    return is_echoed("host", ("127.0.0.1", 8081))


PUSH = "policy push candidate.toml --shop shop-2 --watch 12s"

add_node("host")
run_setup("init d --shops 2", ".")
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
    file.write("\n[[" + run_setup("provision connector connector-2").split("[[", 1)[1] + "\n")
run_setup("policy push policy.toml")
with (
    Path(f"{RUN_DIRECTORY}/d/policy.toml").open() as source,
    Path(f"{RUN_DIRECTORY}/d/candidate.toml").open("w") as file,
):
    file.write(source.read().replace('["connector-1"]', '["connector-2"]'))
for gateway in "hub-1", "hub-2", "connector-1", "shop-1", "shop-2":
    start_on_host(gateway)
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"
time.sleep(3)

if not IS_CONTROL:
    command = start_process("host", "env", "--chdir=d", BINARY, *PUSH.split())

    def is_staged():
        return "staged" in run_nestgate("policy status")[1]

    assert wait_until(is_staged, 10) is not None, "set-up failed: nothing was staged"
    command.send_signal(signal.SIGTERM)
    time.sleep(8)
    print(run_nestgate("status --fleet operator.toml")[1])

status, output = run_nestgate(PUSH)
time.sleep(2)
is_served = is_shop_served()
report_verdict(
    status != 0 and is_served,
    f"status {status}, {output.splitlines()[-1]!r}; the other shop is served: {is_served}",
)
