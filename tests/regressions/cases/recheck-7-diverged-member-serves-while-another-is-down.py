"""A member serves every confirmed push and revocation, or nothing (STORE-2, STORE-3).

Trigger: as in runbook-3, but the former leader is down again when the third member returns.
Expected: within 40 s that member serves the revocation and the last version, or no longer answers.
The other running member serves both if the two have a quorum, and otherwise nothing. Once the
former leader is back, all three serve both.
Failure: it votes with a conflicting log, and serves the revoked shop while the other is down.
CONTROL=1 leaves the former leader running.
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
run_shell("host", f"rm -r {data_directory}; mv snapshot {data_directory}")

start_member(rolled_back)
members[lagging] = start_member(lagging)
assert wait_until(lambda: count_votes() == 5, 60) is not None, "set-up failed: no votes"
retry_setup("shops revoke shop-1")
for _ in range(3):
    retry_setup("policy push policy.toml")
if not IS_CONTROL:
    stop_member(members[lagging])
members[returning] = start_process("host", BINARY, "store", "run", f"d/etcd/member-{returning}")
expected = 4, "revoked"
states = set()


def is_expected_state_served():
    states.add(read_member(returning))
    return expected in states


def restart_and_read_members():
    for number in lagging, returning:
        if members[number].poll() is not None:
            members[number] = start_member(number)
    return list(map(read_member, PORTS))


wait_until(is_expected_state_served, 40)
# The comparison needs a quorum, which two conflicting logs with different terms may not reach.
has_quorum = "1 have other data" in Path(RUN_DIRECTORY, "host.log").read_text()
other_state = read_member(rolled_back)
is_other_correct = other_state == expected or (other_state is None and not has_quorum)
is_recovered = wait_until(lambda: restart_and_read_members() == [expected] * 3, 60) is not None
report_verdict(
    states <= {None, expected} and is_other_correct and is_recovered,
    f"expected {expected}; the member has served {states}, and the other one {other_state}; "
    f"all three recover: {is_recovered}",
)
