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

In detail, by `pass_to_owner` and `Pool::handle_packet` of `23df9d0`:

1. Old connector A passes a segment to old connector B while its link to the upgraded one is unusable. B's kernel resets
   the server if B's link is usable when the segment arrives. No packet of this passes the upgraded host.
2. Each link is unusable for some time. The old code removes it at the new process's handshake, or when it fails, and its
   replacement is usable only from the first `PoolClock` message.
3. With a delay *d* between A and B, safety needs B's gap to end at least *d* after A's. The shops with the opposite order
   need A's to end at least *d* after B's. Both cannot hold, and one link carries the shops of both orders.

Sending all the first `PoolClock` messages at once would only shorten the window to *d* plus the skew. A server that writes
every 0.1 ms would still meet it, and one dead connector would delay the others, so that was not built.

One old connector alone sends no such reset, because it passes the packet to a connector that makes a lookup.

## The upgrade step

A reset for a packet without a socket has no ACK flag, unlike an abort or a refusal. [A filter](../docs/upgrades.md) on the
old connectors' hosts drops those for the time of the rollout. `pool-14` runs the page's commands, and no connection ends.

## The way back

After a downgrade, the tester also saw connections between shops whose far end got no reset. In a rerun, all eight had been
aborted within 1.1 s before a connector's downgrade. A connector waits 1 s for an answer that an old one never gives. By the
code, the old successor then sends the reset in its first turn, before it has a tunnel to the pool, and drops it, as in
`upgrade-18`. All bytes had arrived. The manual states this limit.

`routed-2` reproduces it, and is expected to fail: none of 10 resets arrives, and all do after a reload with the present
release. A shorter wait would narrow the window, but would confirm bytes that a slow connector has not delivered. Nothing
closes it, because the old process drops each reset of its first moments, whenever the abort came.
