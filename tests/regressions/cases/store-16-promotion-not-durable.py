"""Members with their original data restart after a total power failure.

Trigger: member 1 is restarted, and logs "the member votes". One second later all hosts lose
power, and the host of member 2 does not come back. No disk is lost.
Expected: members 1 and 3, a majority, serve the store.
Failure: the promotion is the last entry of Raft's log, and etcd writes its commit index only
with the next entry. Both members take member 1 for a learner again, and wait for member 2 for
ever.
CONTROL=1 pushes a policy before the power fails.
"""

import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, start_process
from harness.single_host import run_on_host, run_setup, start_members

ETCD_OPTIONS = "--etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399"


def count_log_lines(text):
    with Path(f"{RUN_DIRECTORY}/host.log").open() as log:
        return log.read().count(text)


def wait_for_log_line(text, previous_count):
    deadline = time.monotonic() + 30
    while count_log_lines(text) <= previous_count and time.monotonic() < deadline:
        time.sleep(0.002)


add_node("host")
run_setup(f"init d {ETCD_OPTIONS}", ".")
members = start_members("--new-cluster")
run_setup("policy push policy.toml")
wait_for_log_line("the member votes", 2)

members[0].terminate()
members[0].wait()
members[0] = start_process("host", BINARY, "store", "run", "d/etcd/member-1")
wait_for_log_line("the member votes", 3)
time.sleep(1)
if IS_CONTROL:
    run_setup("policy push policy.toml")
for member in members:
    member.kill()
for member in members:
    member.wait()

for number in 1, 3:
    start_process("host", BINARY, "store", "run", f"d/etcd/member-{number}")
delay = wait_until(lambda: run_on_host("policy show")[0] == 0, 60)
report_verdict(delay is not None, f"seconds until the store answers, of at most 60: {delay}")
