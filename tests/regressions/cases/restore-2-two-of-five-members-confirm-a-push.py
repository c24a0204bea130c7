"""A confirmed push is on a majority of the members' disks, also after a restore (STORE-2).

Trigger: five members are restored, and three of them start. Member 3 then stops.
Expected: no push succeeds until members 4 and 5 start.
Failure: the cluster has shrunk to three members, so members 1 and 2 confirm a push.
CONTROL=1 starts all five members after the restore, and stops three.
"""

from harness.case import IS_CONTROL, report_verdict
from harness.lost_quorum import stop_member
from harness.partial_restore import restore_and_start, wait_for_answer
from harness.repeated_restore import MEMBERS
from harness.single_host import run_on_host

restore_and_start(5, 5 if IS_CONTROL else 3)
for number in 3, 4, 5:
    stop_member(MEMBERS[number])
wait_for_answer([1, 2], 5)
is_pushed_by_minority = run_on_host("policy push policy.toml")[0] == 0
wait_for_answer([1, 2, 4, 5], 60)
is_pushed_by_majority = run_on_host("policy push policy.toml")[0] == 0
report_verdict(
    not is_pushed_by_minority and is_pushed_by_majority,
    f"two members confirm a push: {is_pushed_by_minority}; four do: {is_pushed_by_majority}",
)
