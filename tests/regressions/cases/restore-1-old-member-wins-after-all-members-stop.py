"""A member with old data never undoes a confirmed push (STORE-2, STORE-3, STORE-7).

Trigger: as in runbook-4, but members 1 and 2 stop, and then members 1 and 3 start.
Expected: both serve the revocation and the last version, or nothing.
Failure: member 3 is elected. Member 1 diverges, and serves version 12 instead of 20.
CONTROL=1 starts members 1 and 2 first.
"""

from harness.case import IS_CONTROL, report_verdict
from harness.lost_quorum import read_member, stop_member
from harness.repeated_restore import EXPECTED_STATE, MEMBERS, restore_twice, start_and_wait

restore_twice(is_same_backup=True)
for number in 1, 2:
    stop_member(MEMBERS[number])
if IS_CONTROL:
    start_and_wait([1, 2])
start_and_wait([3] if IS_CONTROL else [1, 3], 20)
states = [read_member(number) for number in (1, 3)]
has_passed = all(state in (None, EXPECTED_STATE) for state in states)
report_verdict(has_passed, f"expected {EXPECTED_STATE}; members 1 and 3 serve {states}")
