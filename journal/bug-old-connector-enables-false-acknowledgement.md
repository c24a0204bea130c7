# One connector of an earlier release brought false acknowledgements back

Found by an independent model tester: `pools-4`.

## Symptom

In a pool with one connector of the earlier release, a connection between two newer ones acknowledged 200,000
undelivered bytes when one of them paused.

## Cause

A transit stream fell back to the kernel's ACKs after a second of silence if any reachable connector answered no
queries.

## Fix

Both ends exchange a query when they connect, and remember the connector of each other's latest message. A stream falls
back only if that connector has the earlier release, or if no message has ever come.

## Cost

Four small messages per connection between shops.

## Tests

The case.
