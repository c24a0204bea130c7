"""A confirmed push and a revocation survive the loss of a minority of etcd's disks.

Trigger: both are confirmed while member 3 is down. All members stop, member 1's disk is rolled
back to a snapshot, and members 1 and 3 start before member 2. No client with a copy of the changes
reads the store.
Expected: the store has both once all members run.
Failure: members 1 and 3 form a quorum, and member 2 discards what only it has.
CONTROL=1 starts member 2 together with member 3, before member 1.
"""

import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.lost_quorum import (
    build_rolled_back_members,
    has_confirmed_changes,
    start_member,
    wait_for_store,
)

build_rolled_back_members()
for number in 2 if IS_CONTROL else 1, 3:
    start_member(number)
wait_for_store()
start_member(1 if IS_CONTROL else 2)
time.sleep(8)
is_kept = wait_until(has_confirmed_changes, 30) is not None
report_verdict(is_kept, f"the store has the confirmed changes: {is_kept}")
