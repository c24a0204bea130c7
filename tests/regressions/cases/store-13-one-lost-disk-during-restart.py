"""The store survives the loss of a minority of its disks, and such a member catches up unaided.

Trigger: member 1 is restarted. While it rejoins, all hosts lose power, and member 2 loses its
disk.
Expected: the two members with intact data form a quorum, and the confirmed version is served.
Failure: member 1 had removed itself, so the voters are 2 and 3. Members 1 and 2 wait for a
quorum for ever. `store backup` of member 3 needs a quorum too, so only an older backup is left.
CONTROL=1 lets the power fail 20 s after member 1 has logged "the member votes".
"""

import re
import shutil
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, start_process
from harness.single_host import run_on_host, run_setup, start_members

ETCD_OPTIONS = "--etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399"


def count_log_lines(text):
    with Path(f"{RUN_DIRECTORY}/host.log").open() as log:
        return len(re.findall(text, log.read()))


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
if IS_CONTROL:
    wait_for_log_line("the member votes", 3)
else:
    wait_for_log_line("joining as a learner|catching up with the data", 0)
time.sleep(20 if IS_CONTROL else 0)
for member in members:
    member.kill()
for member in members:
    member.wait()
shutil.rmtree(f"{RUN_DIRECTORY}/d/etcd/member-2/data")

for number in 1, 2, 3:
    start_process("host", BINARY, "store", "run", f"d/etcd/member-{number}")
delay = wait_until(lambda: run_on_host("policy show")[0] == 0, 60)
backup_status, _ = run_on_host("store backup etcd/member-3 snapshot.db")
report_verdict(
    delay is not None,
    f"seconds until the store answers, of at most 60: {delay}; backup status {backup_status}",
)
