"""An etcd cluster that is restored twice, the second time without member 3."""

from harness.case import BINARY, wait_until
from harness.lost_quorum import ETCD_OPTIONS, PORTS, count_votes, read_member, stop_member
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import run_setup, start_members

MEMBERS = {}
EXPECTED_STATE = 20, "revoked"


def start_and_wait(numbers, timeout_s=60, options=()):
    expected_count = count_votes() + len(numbers)
    for number in numbers:
        directory = f"d/etcd/member-{number}"
        MEMBERS[number] = start_process("host", BINARY, "store", "run", directory, *options)
    wait_until(lambda: count_votes() >= expected_count, timeout_s)


def restore_members(numbers, snapshot):
    for process in MEMBERS.values():
        stop_member(process)
    for number in numbers:
        run_shell("host", f"rm -r d/etcd/member-{number}/data")
        run_setup(f"store restore etcd/member-{number} {snapshot}")
    start_and_wait(numbers)


def restore_twice(is_same_backup):
    """Members 1 and 2 then run with `EXPECTED_STATE`, and the stopped third has a higher term."""
    add_node("host")
    run_setup(f"init d {ETCD_OPTIONS}", ".")
    MEMBERS.update(zip(PORTS, start_members("--new-cluster"), strict=True))
    assert wait_until(lambda: count_votes() == 3, 60) is not None, "set-up failed: no votes"
    run_setup("policy push policy.toml")
    run_setup("shops import shops.csv")
    run_setup("store backup etcd/member-1 first.db")
    restore_members([1, 2, 3], "first.db")
    run_setup("policy push policy.toml --after-restore 1")
    # Each restart of the leader raises the term.
    for number in [1, 2, 3] * 2:
        MEMBERS[number].terminate()
        MEMBERS[number].wait()
        start_and_wait([number])
    for _ in range(10):
        run_setup("policy push policy.toml")
    run_setup("store backup etcd/member-1 second.db")
    restore_members([1, 2], "first.db" if is_same_backup else "second.db")
    run_setup("shops revoke shop-1")
    run_setup("policy push policy.toml --after-restore 19")


def read_states():
    return list(map(read_member, PORTS))


def restart_exited_members():
    """Returns what each member serves afterwards."""
    start_and_wait([it for it, process in MEMBERS.items() if process.poll() is not None], 20)
    return read_states()
