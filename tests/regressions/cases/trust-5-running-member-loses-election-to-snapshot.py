"""A confirmed change survives if the only member that has it misses the first election.

Trigger: as in trust-1, but member 2 starts first, and is paused while members 1 and 3 elect a
leader. It is started again whenever it exits, as by its unit. Member 1 then fails.
Expected: the store has the changes, and members 2 and 3 accept a push.
Failure: the changes are lost, or member 2 keeps a log that conflicts with the leader's.
CONTROL=1 does not pause member 2, and starts member 1 only once the store answers.
"""

import signal
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.lost_quorum import (
    build_rolled_back_members,
    has_confirmed_changes,
    start_member,
    stop_member,
    wait_for_store,
)
from harness.nodes import run_shell
from harness.single_host import run_on_host

# Only a member whose log equals the leader's completes a write.
LIST_MEMBERS = """cd d/etcd/client
export ETCDCTL_CACERT=etcd-ca.pem ETCDCTL_CERT=etcd.pem ETCDCTL_KEY=etcd.key
export ETCDCTL_USER=$(cat etcd.login) ETCDCTL_ENDPOINTS=127.0.0.1:2389
(etcdctl del absent && etcdctl member list) > ../../../members || true"""


def is_second_member_voting():
    if members[2].poll() is not None:
        members[2] = start_member(2)
    run_shell("host", LIST_MEMBERS)
    lines = Path(RUN_DIRECTORY, "members").read_text().splitlines()
    return any("member-2" in line and line.endswith("false") for line in lines)


build_rolled_back_members()
members = {2: start_member(2)}
run_shell("host", "until ss -Hltn sport 2390 | grep -q .; do sleep 0.1; done; sleep 1")
if not IS_CONTROL:
    members[2].send_signal(signal.SIGSTOP)
members[3] = start_member(3)
if IS_CONTROL:
    wait_for_store()
members[1] = start_member(1)
wait_for_store()
members[2].send_signal(signal.SIGCONT)
is_kept = wait_until(has_confirmed_changes, 40) is not None
wait_until(is_second_member_voting, 60)
is_pushed = False
if is_kept:
    stop_member(members[1])
    seconds = wait_until(lambda: run_on_host("policy push policy.toml", "second")[0] == 0, 30)
    is_pushed = seconds is not None
report_verdict(is_pushed, f"the changes are kept: {is_kept}; a push succeeds: {is_pushed}")
