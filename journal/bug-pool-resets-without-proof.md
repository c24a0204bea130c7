# A pool reset live connections without proof

Found by independent model testers: `connectors-1`, `record-18`, `connectors-14`.

## Symptom

In a pool of three, a pause or upgrade of the owner, or a cut between two connectors, reset its live connections. A push
that only put another service first reset connections between shops.

## Cause

The last connector of a packet's walk let its kernel send a reset if it could reach all others. It did not know that an
earlier one had skipped the owner. For flows between shops, only the pool of the first service was searched.

## Fix

A reset needs a fresh denial from every connector of the pool, in a [lookup](bug-one-syn-opens-two-connections.md) by the
connector that sends it. Reachable connectors of other pools are asked too, because a version that this connector lacks
may have added one. Between shops, the connectors of all the shop's services count as the pool. Without that proof the
packet is held for 5 s, and then dropped.

## Cost

The port ranges are no longer a first guess of the owner. A connection whose packets enter at another connector waits one
round trip between connectors for its SYN-ACK, and again after 5 s without a packet.

## Tests

The three cases, and `reset_needs_a_fresh_denial_from_every_candidate`.
