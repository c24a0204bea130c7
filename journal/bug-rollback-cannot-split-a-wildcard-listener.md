# A rollback could not replace a wildcard listener with two listeners

Found by an independent model tester: `recovery-1`.

## Symptom

A reload merged two forwards on one port into `0.0.0.0`, and reached no hub. The rollback exited with "Address already in
use", so the shop stayed offline.

## Cause

The first bind removed the predecessor's wildcard socket from the inherited descriptors. The second bind found no socket
to replace, and did not set `SO_REUSEPORT`.

## Fix

The process remembers the addresses of the replaced sockets until the handover ends, for TCP and UDP. It refuses an
address that overlaps one of its own listeners, because that configuration would fail at the next start.

## Tests

`descriptors::tests::wildcard_listener_is_split_into_addresses_that_do_not_overlap`, and the script.
