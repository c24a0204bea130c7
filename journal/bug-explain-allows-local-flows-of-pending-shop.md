# `explain` allowed a pending shop's local and internet flows

Found by an independent model tester: `console-23`.

## Symptom

`explain` exited with 0 for a pending shop's flow to the internet or between its LANs, and with 2 for a revoked shop's
address.

## Cause

Those two kinds of flow returned before the check of the enrollment, and the search for the shop skipped revoked ones.

## Fix

Every allowed flow passes that check, and a revoked shop's flows are denied with status 1.

## Tests

`console-23`.
