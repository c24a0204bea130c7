# An upgrade dropped the resets between connectors

Found by an independent model tester: `upgrade-18`.

## Symptom

Behind ECMP, about two connections per upgrade stayed open at the till after the server had reset them.

## Cause

An upgrade replaces the tunnels between connectors. TCP packets were dropped until those were dialled again, and packets
with the old keys were lost. A reset is never retransmitted.

## Fix

A [lookup](bug-one-syn-opens-two-connections.md) holds packets while the owner is unreachable. A connector also keeps each
reset that it has passed for 1 s, and offers it again if that tunnel has failed or was replaced. An upgrade hands over both
kinds. A repeated reset is harmless, because TCP checks its sequence number.

Receipts, as for UDP, would need resets in the priority of voice, where they overtake the bytes before them.

## Cost

Up to 16,384 resets in memory per worker.

## Tests

The case: 16,418 of 16,418 resets arrived in 24 upgrades.
