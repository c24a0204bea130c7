"""The store serves no version below a confirmed one.

Trigger: as in trust-1, but member 2 stays down.
Expected: the store has version 2, or does not answer.
Failure: members 1 and 3 serve version 1, and would give the next push the number 2 again.
CONTROL=1 starts member 2 instead of member 1.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.lost_quorum import build_rolled_back_members, read_version, start_member

build_rolled_back_members()
for number in 2 if IS_CONTROL else 1, 3:
    start_member(number)
wait_until(read_version, 60)
version = read_version()
report_verdict(version != 1, f"the store serves version {version}; confirmed: 2")
