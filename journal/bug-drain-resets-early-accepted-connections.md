# A drain reset connections that a shop had accepted early

Found by an independent model tester: `pools-3`. The fix of `streams-10` caused it.

## Symptom

With `early_accept`, each payment that began within one round trip of a connector's SIGTERM was reset. No request
reached the server.

## Cause

The drain refused every opening, on the assumption that its opener still holds the SYN. After an early accept, or
through a forward, it does not.

## Fix

Until the last 20 s of its timeout, or the last three quarters of a shorter one, a drain still serves such openings.

## Cost

A worker that has no stream ends its drain at once, and still refuses them. Its client then gets a reset, and the server
sees nothing. Serving those needs a shop that opens a refused flow again with its buffered bytes.

## Tests

The case.
