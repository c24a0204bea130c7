"""A renewal of the credentials leaves every member usable.

Trigger: operator.toml lists the etcd endpoints in another order than `init` did, such as with
the operator's nearest member first. The operator then follows docs/store.md, "Renewing
credentials".
Expected: the renewal completes, or a command refuses before it changes a member.
Failure: renewed/member-N has the certificate for another member's address. `switch` installs
it, and two such members log `the member votes` although no client can use them.
CONTROL=1 keeps the order.
"""

import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, enter_namespace, start_process
from harness.single_host import run_setup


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


def count_votes():
    with Path(f"{RUN_DIRECTORY}/host.log").open() as file:
        return file.read().count("the member votes")


def start_member(number, *options):
    members[number] = start_process(
        "host", BINARY, "store", "run", f"d/etcd/member-{number}", *options
    )


def restart_member(number):
    """Returns whether the member logs that it votes."""
    members[number].terminate()
    members[number].wait()
    vote_count = count_votes()
    start_member(number)
    return wait_until(lambda: count_votes() > vote_count, 25) is not None


def install_credentials(step, source, destination):
    if run_nestgate(f"store install-credentials {step} renewed/{source} {destination}")[0] != 0:
        report_verdict(True, f"`{step}` refused renewed/{source}")


members = {}
add_node("host")
run_setup("init d " + " ".join(f"--etcd 127.0.0.{number}:2379" for number in (1, 2, 3)), ".")
for number in 1, 2, 3:
    start_member(number, "--new-cluster")
assert wait_until(lambda: count_votes() == 3, 30) is not None, "set-up failed: no store"
run_setup("policy push policy.toml")
if not IS_CONTROL:
    with Path(f"{RUN_DIRECTORY}/d/operator.toml").open() as file:
        text = file.read()
    with Path(f"{RUN_DIRECTORY}/d/operator.toml").open("w") as file:
        file.write(text.replace(".1:", ".x:").replace(".2:", ".1:").replace(".x:", ".2:"))
if run_nestgate("store renew-credentials renewed")[0] != 0:
    report_verdict(True, "`renew-credentials` refused")

for step in "trust", "switch":
    for number in 1, 2, 3:
        install_credentials(step, f"member-{number}", f"etcd/member-{number}")
        if not restart_member(number):
            status, _ = run_nestgate("policy status")
            report_verdict(
                False,
                f"after `{step}`, member-{number} does not vote within 25 s; "
                f"`policy status` has status {status}",
            )
        if run_nestgate("policy push policy.toml")[0] != 0:
            report_verdict(False, f"after `{step}` on member-{number}, the store takes no push")
    install_credentials(step, "client", "etcd/client")
report_verdict(True, "every member has switched, and votes")
