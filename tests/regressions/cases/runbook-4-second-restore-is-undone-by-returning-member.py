"""A member with old data never undoes a confirmed push (STORE-2, STORE-3, STORE-7).

Trigger: the store is restored, runs for a while, and is restored from the same backup again. The
host of member 3 is down the second time. The operator pushes and revokes a shop. Then that host
returns, and its service starts member 3.
Expected: every member serves the revocation and the last version.
Failure: both restores give the cluster one identifier, so member 3 joins with its old log and a
higher term. It is elected, and the members disagree for good.
CONTROL=1 restores a newer backup the second time.
"""

from harness.case import BINARY, IS_CONTROL, report_verdict, wait_until
from harness.lost_quorum import ETCD_OPTIONS, PORTS, count_votes, read_member, stop_member
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import run_setup, start_members


def start_and_wait(numbers):
    expected_count = count_votes() + len(numbers)
    for number in numbers:
        members[number] = start_process("host", BINARY, "store", "run", f"d/etcd/member-{number}")
    wait_until(lambda: count_votes() >= expected_count, 60)


def restore_members(numbers, snapshot):
    for process in members.values():
        stop_member(process)
    for number in numbers:
        run_shell("host", f"rm -r d/etcd/member-{number}/data")
        run_setup(f"store restore etcd/member-{number} {snapshot}")
    start_and_wait(numbers)


add_node("host")
run_setup(f"init d {ETCD_OPTIONS}", ".")
members = dict(zip(PORTS, start_members("--new-cluster"), strict=True))
assert wait_until(lambda: count_votes() == 3, 20) is not None, "set-up failed: no votes"
run_setup("policy push policy.toml")
run_setup("shops import shops.csv")
run_setup("store backup etcd/member-1 first.db")
restore_members([1, 2, 3], "first.db")
run_setup("policy push policy.toml --after-restore 1")
# Each restart of the leader raises the term.
for number in [1, 2, 3] * 2:
    members[number].terminate()
    members[number].wait()
    start_and_wait([number])
for _ in range(10):
    run_setup("policy push policy.toml")
run_setup("store backup etcd/member-1 second.db")

restore_members([1, 2], "second.db" if IS_CONTROL else "first.db")
run_setup("shops revoke shop-1")
run_setup("policy push policy.toml --after-restore 19")
start_and_wait([3])
expected = [(20, "revoked")] * 3
wait_until(lambda: list(map(read_member, PORTS)) == expected, 15)
states = list(map(read_member, PORTS))
report_verdict(states == expected, f"expected {expected[0]}; the members serve {states}")
