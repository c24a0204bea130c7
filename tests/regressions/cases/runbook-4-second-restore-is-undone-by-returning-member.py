"""A member with old data never undoes a confirmed push (STORE-2, STORE-3, STORE-7).

Trigger: the store is restored, runs for a while, and is restored from the same backup again. The
host of member 3 is down the second time. The operator pushes and revokes a shop. Then that host
returns, and its service starts member 3.
Expected: every member serves the revocation and the last version.
Failure: both restores give the cluster one identifier, so member 3 joins with its old log and a
higher term. It is elected, and the members disagree for good.
CONTROL=1 restores a newer backup the second time.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.repeated_restore import EXPECTED_STATE, read_states, restore_twice, start_and_wait

restore_twice(is_same_backup=not IS_CONTROL)
start_and_wait([3])
expected = [EXPECTED_STATE] * 3
wait_until(lambda: read_states() == expected, 15)
states = read_states()
report_verdict(states == expected, f"expected {EXPECTED_STATE}; the members serve {states}")
