"""Once all members run again, each serves every confirmed push and revocation (STORE-2, STORE-3).

Trigger: the leader fails, so the others elect one in the next term, and a device enrolls. All hosts
stop, and one of the two has its disk rolled back to a snapshot. It and the former leader start
first, and elect a leader in that same term. The operator revokes a shop and pushes. Then the
third member starts with its original data.
Expected: every member serves the revocation and the last version.
Failure: the third member votes with a log that has other entries under the same indexes and term.
It never gets the revocation, and fails the comparison of every later push.
CONTROL=1 omits the rollback.
"""

import json
import signal
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.lost_quorum import (
    ETCD_OPTIONS,
    PORTS,
    count_votes,
    read_member,
    start_member,
    stop_member,
)
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import run_on_host, run_setup, start_members, start_on_host


def is_leader(number):
    output = run_shell(
        "host",
        "cd d/etcd/client; etcdctl --cacert etcd-ca.pem --cert etcd.pem --key etcd.key --user "
        f"$(cat etcd.login) --endpoints 127.0.0.1:{PORTS[number]} endpoint status -w json",
    )
    status = json.loads(output)[0]["Status"]
    return status["leader"] == status["header"]["member_id"]


def retry_setup(command):
    seconds = wait_until(lambda: run_on_host(command)[0] == 0, 30)
    assert seconds is not None, f"set-up failed: {command}"


add_node("host")
run_setup(f"init d {ETCD_OPTIONS}", ".")
members = dict(zip(PORTS, start_members("--new-cluster"), strict=True))
assert wait_until(lambda: count_votes() == 3, 20) is not None, "set-up failed: no votes"
run_setup("policy push policy.toml")
run_setup("shops import shops.csv")
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token shop-1").splitlines()[-1])
time.sleep(1)
lagging = next(filter(is_leader, PORTS))
rolled_back, returning = (it for it in PORTS if it != lagging)
data_directory = f"d/etcd/member-{rolled_back}/data"
members[rolled_back].send_signal(signal.SIGSTOP)
run_shell("host", f"cp -a {data_directory} snapshot")
members[rolled_back].send_signal(signal.SIGCONT)

stop_member(members[lagging])
retry_setup("shops list")
hub = start_on_host("hub-1")
retry_setup("enroll device --token-file token")
for process in hub, members[rolled_back], members[returning]:
    stop_member(process)
if not IS_CONTROL:
    run_shell("host", f"rm -r {data_directory}; mv snapshot {data_directory}")

start_member(rolled_back)
start_member(lagging)
retry_setup("shops revoke shop-1")
for _ in range(3):
    retry_setup("policy push policy.toml")
vote_count = count_votes()
start_process("host", BINARY, "store", "run", f"d/etcd/member-{returning}")
wait_until(lambda: count_votes() > vote_count, 60)
retry_setup("policy push policy.toml --version 10")
expected = [(10, "revoked")] * 3
wait_until(lambda: list(map(read_member, PORTS)) == expected, 15)
states = list(map(read_member, PORTS))
report_verdict(states == expected, f"expected {expected[0]}; the members serve {states}")
