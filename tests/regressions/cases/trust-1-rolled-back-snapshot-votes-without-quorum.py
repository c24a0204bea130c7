"""A confirmed push survives the loss of a minority of etcd's disks.

Trigger: version 2 is confirmed while member 3 is down. All members stop, member 1's disk is rolled
back to a snapshot, and members 1 and 3 start before member 2. `--trust-disk` stands for a snapshot,
which leaves no trace. No client with a copy of version 2 reads the store.
Expected: the store has version 2 once all members run.
Failure: members 1 and 3 form a quorum, and the push is lost.
CONTROL=1 starts member 2 together with member 3, before member 1.
"""

import json
import signal
import time

from harness.case import BINARY, IS_CONTROL, report_verdict, wait_until
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import run_on_host, run_setup, start_members

ETCD_OPTIONS = "--etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399"


def stop_member(number):
    members[number - 1].kill()
    members[number - 1].wait()


def start_and_wait(*numbers):
    for number in numbers:
        start_process("host", BINARY, "store", "run", f"d/etcd/member-{number}", "--trust-disk")
    seconds = wait_until(lambda: run_on_host("policy status", "second")[0] == 0, 40)
    assert seconds is not None, "set-up failed: no store"


add_node("host")
run_setup(f"init d {ETCD_OPTIONS}", ".")
members = start_members("--new-cluster")
run_setup("policy push policy.toml")
run_shell("host", "mkdir -p second/etcd; cp -a d/*.* second; cp -a d/etcd/client second/etcd")
time.sleep(1)
stop_member(3)
assert wait_until(lambda: run_on_host("shops list")[0] == 0, 30) is not None, "set-up failed"
members[0].send_signal(signal.SIGSTOP)
run_shell("host", "cp -a d/etcd/member-1/data snapshot")
members[0].send_signal(signal.SIGCONT)
seconds = wait_until(lambda: run_on_host("policy push policy.toml")[0] == 0, 30)
assert seconds is not None, "set-up failed: no push"

stop_member(1)
stop_member(2)
run_shell("host", "rm -r d/etcd/member-1/data; mv snapshot d/etcd/member-1/data")
start_and_wait(2 if IS_CONTROL else 1, 3)
start_and_wait(1 if IS_CONTROL else 2)
time.sleep(8)
start_and_wait()
version = json.loads(run_setup("policy status --json", "second"))["version"]
report_verdict(version >= 2, f"the store has version {version}; confirmed: 2")
