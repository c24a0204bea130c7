"""A member with old data never undoes a confirmed push (STORE-2, STORE-3, STORE-7).

Trigger: as in runbook-4, but member 2 is down for a few seconds when the host of member 3 returns.
Each member is restarted when it exits, as its service would do.
Expected: in the end every member serves the revocation and the last version, or none serves less.
Failure: member 3 is elected. Member 1 diverges while it runs, and member 2 discards its correct
data. All three vote, and disagree for good.
CONTROL=1 leaves member 2 running.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.lost_quorum import stop_member
from harness.repeated_restore import (
    EXPECTED_STATE,
    MEMBERS,
    restart_exited_members,
    restore_twice,
    start_and_wait,
)

restore_twice(is_same_backup=True)
if not IS_CONTROL:
    stop_member(MEMBERS[2])
start_and_wait([3], 20)
wait_until(lambda: restart_exited_members() == [EXPECTED_STATE] * 3, 15)
states = restart_exited_members()
has_passed = all(state in (None, EXPECTED_STATE) for state in states)
report_verdict(has_passed, f"expected {EXPECTED_STATE}; the members serve {states}")
