# A session with a dead peer counted as connected

Found by an independent model tester: `sockets-6`, `sockets-8`.

## Symptom

A shop whose only connector was silent showed no problem. A reload in that state was rolled back, because the new process did
not get as far as the old one seemed to.

## Cause

A session's status said `connected` once a subflow had completed its handshake, and until the session's end 15 minutes later.

## Fix

It also needs a working path. At a connector, the shop's signals must not be overdue either, as those of a shop that is off
keep their last value. A shop on a metered uplink alone sends too few for that test.

## Tests

The cases.
