# A reopened call's replies came from the shop's address

Found by an independent model tester: `endpoints-14`.

## Symptom

At a shop with `preserve_source = false`, a call's replies had the gateway's address after a connector's drain or restart.
A phone that checks the source dropped them.

## Cause

The server's datagram opened the new flow, so the shop gave it a socket of its own, as for a flow that the server starts.

## Fix

If the tracked flow says that the local application is the opener, the new flow keeps the far address. Routed replies
already did.

## Cost

None. A flow that the far end has really opened still gets a new port when it moves, and a gateway that restarts knows no
opener.

## Tests

The case.
