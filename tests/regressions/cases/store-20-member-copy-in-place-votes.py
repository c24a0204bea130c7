"""A member with an old copy of its data does not vote before it has caught up.

Trigger: version 2 is confirmed while member 3 is down. Members 1 and 2 then stop, and member
1's data/ is restored from a file backup with `rsync -a --delete`. Members 1 and 3 start.
Expected: member 1 recognizes the copy and waits, so the store does not answer until member 2 is
back.
Failure: rsync skips the unchanged file data/identity, so the copy counts as the original.
Members 1 and 3 form a quorum without version 2, and the confirmed push is lost.
CONTROL=1 deletes data/ before the copy.
"""

import json
import shutil
import signal
import subprocess
import time

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, start_process
from harness.single_host import run_on_host, run_setup, start_members

ETCD_OPTIONS = "--etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399"


def stop_member(number):
    members[number - 1].kill()
    members[number - 1].wait()


def copy_files(source, destination):
    subprocess.run(
        ["rsync", "-a", "--delete", "--sparse", f"{source}/", destination],
        cwd=f"{RUN_DIRECTORY}/d",
        check=True,
    )


add_node("host")
run_setup(f"init d {ETCD_OPTIONS}", ".")
members = start_members("--new-cluster")
run_setup("policy push policy.toml")
shutil.copytree(
    f"{RUN_DIRECTORY}/d", f"{RUN_DIRECTORY}/operator-b", ignore=shutil.ignore_patterns("member-*")
)
time.sleep(1)
stop_member(3)
members[0].send_signal(signal.SIGSTOP)
copy_files("etcd/member-1/data", "backup")
members[0].send_signal(signal.SIGCONT)
assert wait_until(lambda: run_on_host("policy push policy.toml")[0] == 0, 30) is not None, (
    "set-up failed: no push"
)

stop_member(1)
stop_member(2)
if IS_CONTROL:
    shutil.rmtree(f"{RUN_DIRECTORY}/d/etcd/member-1/data")
copy_files("backup", "etcd/member-1/data")
for number in 1, 3:
    start_process("host", BINARY, "store", "run", f"d/etcd/member-{number}")
wait_until(lambda: run_on_host("policy status", "operator-b")[0] == 0, 20)
start_process("host", BINARY, "store", "run", "d/etcd/member-2")
assert wait_until(lambda: run_on_host("policy status", "operator-b")[0] == 0, 40) is not None, (
    "no store"
)
time.sleep(8)
version = json.loads(run_setup("policy status --json", "operator-b"))["version"]
report_verdict(
    version >= 2, f"with all members running, the store has version {version}; confirmed: 2"
)
