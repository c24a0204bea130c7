# A server on a pooled connector's host was unreachable through the other connectors

Found by an independent model tester: `edges-6`.

## Symptom

`connect()` hung in the shops that prefer another connector, and the first UDP reply was lost.

## Cause

There were two. Workers made no lookup for any packet from their own host, although only a new flow must stay there. And
the rules gave the host's TCP packets the mark of those that a worker injects, so the kernel answered the server's
SYN-ACK with a reset before any worker saw it.

## Fix

In a pool, the rules label the host's TCP packets, and pass those without a local socket to the TUN device. Their
lookup can name a connector that has the flow, but not one that would open it. Packets with a local socket keep their
direct way.

## Cost

The first datagram of a flow from a pooled connector's host waits for one round trip between connectors.

## Tests

The case.
