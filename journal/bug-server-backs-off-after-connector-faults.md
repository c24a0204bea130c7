# A server backed off after two faults of a connector

Found by an independent model tester: `record-10`.

## Symptom

With the route on a connector that did not own the flow, a cut and a pause of the owner stalled the server's stream for
5.5 and 12 s after their ends.

## Cause

By inference: the other connector dropped the server's segments while the owner was unreachable, so the server's
retransmission timeout doubled.

## Fix

No change was made for this bug. Since connectors hold a segment for up to 5 s while they look for its owner, the case
passes, with stalls under 0.3 s. A fault that ends more than 5 s after the last retransmission can still leave the
server in backoff.

## Tests

The case.
