"""A member with its original data restarts unaided, and `store run` changes nothing if the disk
does not permit a start.

Trigger: a healthy member is killed, as in a power failure, and restarted while its disk has 50
MB free.
Expected: the member votes again, or `store run` fails and leaves the membership and the data as
they were.
Failure: the check of the disk writes one byte and passes. The member removes itself from the
cluster and sets its data aside, and etcd then cannot allocate a second write-ahead log. Each
further start fails likewise. The cluster has two voters, so the store stops with the next
member's failure, although the intact data is still on the disk.
CONTROL=1 leaves 400 MB free.
"""

import atexit
import ctypes
import json
import shutil
import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import run_setup, start_members

ETCD_OPTIONS = "--etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399"
CLONE_NEWNS = 0x20000
FREE_MEGABYTES = 400 if IS_CONTROL else 50


def count_voters():
    listing = run_shell(
        "host",
        "cd d/etcd/client; ETCDCTL_USER=$(cat etcd.login) etcdctl --cacert etcd-ca.pem --cert"
        " etcd.pem --key etcd.key --endpoints 127.0.0.1:2389 member list -w json",
    )
    return sum(not member.get("isLearner") for member in json.loads(listing)["members"])


assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
subprocess.run(["mount", "--make-rslave", "/"], check=True)
add_node("host")
run_setup(f"init d {ETCD_OPTIONS}", ".")
data_directory = f"{RUN_DIRECTORY}/d/etcd/member-1/data"
Path(data_directory).mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m", "tmpfs", data_directory], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", data_directory])
members = start_members("--new-cluster")
run_setup("policy push policy.toml")

size_megabytes = shutil.disk_usage(data_directory).used // 2**20 + FREE_MEGABYTES
subprocess.run(["mount", "-o", f"remount,size={size_megabytes}m", data_directory], check=True)
run_setup("policy push policy.toml")
members[0].kill()
members[0].wait()
# Like the service manager, start it again whenever it exits.
for _ in range(3):
    member = start_process("host", BINARY, "store", "run", "d/etcd/member-1")
    if wait_until(lambda member=member: member.poll() is not None, 15) is None:
        break
voter_count = count_voters()
report_verdict(
    voter_count == 3,
    f"{voter_count} voters of 3; exit status of the member: {member.poll()}; "
    f"its directory has {sorted(it.name for it in Path(data_directory).iterdir())}",
)
