# An outage discarded the end of a closed transfer between shops

Found by an independent model tester: `edges-10`.

## Symptom

A device sent 6 MB to another shop and closed. The receiver wrote heartbeats, and its uplink failed for 13 s. It got about
5.1 MB and a reset.

## Cause

A heartbeat drew a reset from the closed sender. In the connector, the first flow then waited for its remaining bytes to be
delivered, and took the outage of the second flow for a receiver that writes without reading.

## Fix

The first flow has no such timeout if the other transit socket answers queries. Its queries carry the reset ahead of the
bytes, the second flow sends `Abort`, and the receiver's own gateway applies the timeouts. With a connector of an earlier
release at the other socket, the old timeouts remain.

## Tests

The case, `forwarded_abort_has_no_timeout`, and `resets-2`, in which a writer that never reads still gets its reset.
