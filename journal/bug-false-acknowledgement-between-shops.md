# Bytes between shops were acknowledged while only a connector had them

Found by an independent model tester: `streams-1`.

## Symptom

With the second shop offline, the first shop's flow log counted 200,000 bytes as acknowledged. A restart of the
connector then lost them all.

## Cause

A connection between shops is two flows, joined by a TCP connection between two sockets of the connectors. The first
flow took that connection's ACKs, which come from a connector's kernel, as delivery.

## Fix

A stream whose socket has two shops' addresses confirms no more than the other socket's flow has had acknowledged by its
own shop. It asks for that figure with a query over the tunnels between workers and connectors, and repeats the query
until the answer covers what it has written. Queries and answers are idempotent, so their loss needs no other handling.
Both carry the sequence number of the SYN, so an answer cannot confirm a later connection with the same ports. A
finished stream answers for 15 minutes, also across an upgrade.

A connector of an earlier release gives no answers. Only while one is reachable, a stream falls back to the kernel's
ACKs after a second without an answer.

## Rejected

Joining the two flows without a socket: they can be on different workers and connectors, which would need a second
reliable transport.

Sending the figure as a segment of the connection: both sockets can be closed while the second shop still lacks bytes,
and the pool then finds no owner for it.

## Cost

The sender keeps its bytes until the second shop has them, so its window now spans both shops' round trips. A waiting
stream sends a query every 4 ms to 1 s, to every connector if the other socket is not on its own. While a pool has two
releases, the old behaviour can remain.

## Tests

The case, and `streams-18`, which checks that such connections finish across workers, connectors, releases and an
upgrade.
