"""A staged push rolls back a candidate under which its canaries fail.

Trigger: the store has no quorum for 20 s, from just after the candidate is staged.
Expected: the command, whose watch of 5 minutes has barely begun, rolls back when the store
returns.
Failure: it tries the rollback once and exits. The canary stays on the failing candidate.
CONTROL=1 leaves the store running.
"""

import signal
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, enter_namespace, start_process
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
run_setup("init d --etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399", ".")
members = [
    start_process("host", BINARY, "store", "run", f"d/etcd/member-{number}", "--new-cluster")
    for number in (1, 2, 3)
]
assert wait_until(lambda: run_nestgate("shops list")[0] == 0, 40) is not None, "set-up failed"
run_setup("policy push policy.toml")
run_setup("shops import shops.csv")
for gateway in "hub-1", "hub-2", "connector-1", "shop-1":
    start_on_host(gateway)
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"
time.sleep(2)

with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
    file.write('\n[[access]]\naction = "deny"\nports = [8080]\n')
with enter_namespace("host"):
    command = subprocess.Popen(
        [BINARY, *["policy", "push", "policy.toml", "--shop", "shop-1"]],
        cwd=f"{RUN_DIRECTORY}/d",
        stderr=subprocess.PIPE,
        text=True,
    )
try:
    assert "watching" in command.stderr.readline(), "set-up failed: nothing was staged"
    assert wait_until(lambda: not is_shop_served(), 5) is not None, "set-up failed: no denial"
    for member in [] if IS_CONTROL else members[:2]:
        member.send_signal(signal.SIGSTOP)
    time.sleep(20)
    for member in members:
        member.send_signal(signal.SIGCONT)
    delay = wait_until(is_shop_served, 15)
finally:
    status = command.poll()
    command.kill()
print(command.stderr.read())
run_nestgate("policy status")
report_verdict(
    delay is not None, f"push status {status}; the canary is served again after {delay} s"
)
