"""The etcd members upgrade from 0.2.1 one at a time, and go back, while the store serves.

Trigger: each member restarts with this release, and then with 0.2.1 again. An operator of each
release pushes while the member is down, and after it votes. A hub of 0.2.1 runs throughout.
Expected: every push succeeds, and the hub and every member have the last version.
CONTROL=1 restarts the members with 0.2.1 both times.
"""

import os
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.lost_quorum import ETCD_OPTIONS, PORTS, count_votes, read_member
from harness.nodes import add_node, run_shell, start_process

OLD_BINARY = os.environ["LATEST_RELEASE_BINARY"]
members = {}


def start_members_and_wait(binary, numbers, *options):
    expected_count = count_votes() + len(numbers) if members else len(numbers)
    for number in numbers:
        directory = f"d/etcd/member-{number}"
        members[number] = start_process("host", binary, "store", "run", directory, *options)
    seconds = wait_until(lambda: count_votes() >= expected_count, 60)
    assert seconds is not None, f"members {numbers} do not vote"


def push_with_both_releases():
    for binary in OLD_BINARY, BINARY:
        run_shell("host", f"cd d; {binary} policy push policy.toml")


add_node("host")
run_shell("host", f"{OLD_BINARY} init d {ETCD_OPTIONS}")
start_members_and_wait(OLD_BINARY, list(PORTS), "--new-cluster")
run_shell("host", f"cd d; {OLD_BINARY} shops import shops.csv")
start_process("host", OLD_BINARY, "hub", "--config", "d/hub-1/config.toml")
for binary in OLD_BINARY if IS_CONTROL else BINARY, OLD_BINARY:
    for number in PORTS:
        members[number].terminate()
        members[number].wait()
        push_with_both_releases()
        start_members_and_wait(binary, [number])
        push_with_both_releases()

log_path = Path(RUN_DIRECTORY, "host.log")
seconds = wait_until(lambda: "applied a policy version=24" in log_path.read_text(), 20)
states = list(map(read_member, PORTS))
report_verdict(
    seconds is not None and states == [(24, "enrolled")] * 3,
    f"the hub has version 24: {seconds is not None}; the members serve {states}",
)
