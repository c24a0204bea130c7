"""A member with old data never undoes a confirmed push (STORE-2, STORE-3, STORE-7).

Trigger: as in runbook-4, but members 1 and 2 stop, and then members 1 and 3 start. Member 2 follows
20 s later. From then on a member is restarted when it exits, as its service would do.
Expected: members 1 and 3 serve the revocation and the last version, or nothing, as only one of them
has the cluster's data. With member 2, all three serve both, and accept a push.
Failure: member 3 is elected. Member 1 diverges and serves version 12 instead of 20, or the cluster
commits nothing any more.
CONTROL=1 starts members 1 and 2 first.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.lost_quorum import read_member, stop_member
from harness.repeated_restore import (
    EXPECTED_STATE,
    MEMBERS,
    restart_exited_members,
    restore_twice,
    start_and_wait,
)
from harness.single_host import run_on_host

restore_twice(is_same_backup=True)
for number in 1, 2:
    stop_member(MEMBERS[number])
if IS_CONTROL:
    start_and_wait([1, 2])
start_and_wait([3] if IS_CONTROL else [1, 3], 20)
states = [read_member(number) for number in (1, 3)]
is_correct = all(state in (None, EXPECTED_STATE) for state in states)
is_recovered = wait_until(lambda: restart_exited_members() == [EXPECTED_STATE] * 3, 60) is not None
is_pushed = run_on_host("policy push policy.toml")[1].endswith("pushed version 21")
report_verdict(
    is_correct and is_recovered and is_pushed,
    f"expected {EXPECTED_STATE}; members 1 and 3 serve {states}; "
    f"all three recover: {is_recovered}; a push succeeds: {is_pushed}",
)
