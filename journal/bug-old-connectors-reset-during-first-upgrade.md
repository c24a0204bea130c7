# Two connectors of 23df9d0 reset a third's connections during its upgrade

An independent model tester saw resets in 7 of 50 handovers. `pool-13` reproduces it, and is open.

## Symptom

With a server that writes every 0.1 ms, 4 of 8 upgrades ended the connection. With the present release on the other two
connectors, none of 8 did.

## Cause

It is [the reset without proof](bug-pool-resets-without-proof.md), in the two old connectors. While the second does not reach
the upgraded one, it passes the packet to the third. If the third reaches all, its kernel sends a reset.

## Why the new process cannot prevent it

- Each old connector's tunnel must break, because its keys end with the old process, which does not hand them over.
- The tunnels then come back at two different times, or at best at one time with packets in flight between the two.
- Neither order is safe. Each of the two is second for some shops and third for others.

One old connector alone sends no such reset, because it passes the packet to a connector that makes a lookup.

## The upgrade step

A reset for a packet without a socket has no ACK flag, unlike an abort or a refusal. [A filter](../docs/upgrades.md) on the
old connectors' hosts drops those for the time of the rollout. `pool-14` runs the page's commands, and no connection ends.

## The way back

After a downgrade, the tester also saw connections between shops whose far end got no reset. In a rerun, all eight had been
aborted within 1.1 s before a connector's downgrade. A connector waits 1 s for an answer that an old one never gives. By the
code, the old successor then sends the reset in its first turn, before it has a tunnel to the pool, and drops it, as in
`upgrade-18`. All bytes had arrived. The manual states this limit.
