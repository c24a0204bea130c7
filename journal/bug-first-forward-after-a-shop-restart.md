# The first connection through a forward was reset after a shop's restart

Found by an independent model tester: `clients-6`.

## Symptom

Up to 15 min after a shop's restart, the first connection through a forward on another connector than its current one
was reset.

## Cause

That connector still had the session of the previous run, and opened the flow in it. The shop's handshake then ended
that session, with all its flows.

## Fix

A hub knows from the previous run's last query which sessions that had, and invites the new run to them. The stale
sessions therefore end with the start. The flow cannot be opened again instead: the connector cannot know that the
previous run did not deliver its bytes. If both of the shop's hubs have restarted too, the reset remains.

## Tests

The script.

## A related stall

With these changes in place, overlap seed 10757 stalled for 3.1 s: a shop restarted on a lossy hub, and its standby lacked
one connector. The third hub was dialled only after the verdict. It is now dialled during the test.
