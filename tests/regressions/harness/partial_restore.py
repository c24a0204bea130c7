"""An etcd cluster that is restored on every member, and then runs on a bare majority."""

from harness.case import wait_until
from harness.lost_quorum import count_votes, stop_member
from harness.nodes import add_node, run_shell
from harness.repeated_restore import MEMBERS, start_and_wait
from harness.single_host import run_on_host, run_setup


def restore_and_start(member_count, started_count):
    """The first `started_count` members then run with version 2, and shop-1 is revoked."""
    numbers = range(1, member_count + 1)
    add_node("host")
    run_setup("init d" + "".join(f" --etcd 127.0.0.1:{2369 + 10 * it}" for it in numbers), ".")
    run_shell("host", "touch host.log")
    start_and_wait(numbers, options=["--new-cluster"])
    run_setup("policy push policy.toml")
    run_setup("shops import shops.csv")
    run_setup("store backup etcd/member-1 snapshot.db")
    for number in numbers:
        stop_member(MEMBERS[number])
        run_shell("host", f"rm -r d/etcd/member-{number}/data")
        run_setup(f"store restore etcd/member-{number} snapshot.db")
    start_and_wait(numbers[:started_count])
    assert count_votes() == member_count + started_count, "set-up failed: no votes"
    run_setup("shops revoke shop-1")
    run_setup("policy push policy.toml --after-restore 1")


def wait_for_answer(numbers, timeout_s):
    """Runs the members `numbers` as their services would, and returns whether the store answers."""

    def restart_and_read():
        start_and_wait([it for it in numbers if MEMBERS[it].poll() is not None], 0)
        return run_on_host("shops list")[0] == 0

    return wait_until(restart_and_read, timeout_s) is not None
