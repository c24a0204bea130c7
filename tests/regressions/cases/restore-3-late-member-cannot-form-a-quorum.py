"""The store outlasts the loss of one disk while a restored member has not started (STORE-2).

Trigger: three members are restored, and two of them start. After a revocation and a push, both
stop, and member 2 loses its disk. Members 3 and 1 then start, and later member 2.
Expected: members 1 and 3 serve both changes, and then all three do.
Failure: member 3 was removed, and cannot rejoin without member 2. Nothing answers any more.
CONTROL=1 starts all three members after the restore.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.lost_quorum import read_member, stop_member
from harness.nodes import run_shell
from harness.partial_restore import restore_and_start, wait_for_answer
from harness.repeated_restore import MEMBERS, restart_exited_members, start_and_wait

EXPECTED_STATE = 2, "revoked"

restore_and_start(3, 3 if IS_CONTROL else 2)
for process in MEMBERS.values():
    stop_member(process)
run_shell("host", "rm -r d/etcd/member-2/data")
# Member 3 first runs with its own data, as it finds no other member.
start_and_wait([3], 3)
is_answering = wait_for_answer([1, 3], 60) and wait_until(lambda: read_member(1), 30) is not None
state = read_member(1) if is_answering else None
is_recovered = state is not None and (
    wait_until(lambda: restart_exited_members() == [EXPECTED_STATE] * 3, 60) is not None
)
report_verdict(
    state == EXPECTED_STATE and is_recovered,
    f"expected {EXPECTED_STATE}; member 1 serves {state}; all three recover: {is_recovered}",
)
