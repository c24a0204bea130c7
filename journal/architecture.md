# Architecture: where inner tunnels end, how they relate to paths, who owns each rate

## Problem

Two tunnels are stacked. If both recover losses and both probe for bandwidth, their queues add up and reordering looks
like loss. If the inner tunnel ends on a hub, a hub crash loses bytes that the hub has acknowledged.

## Where inner tunnels end

| option | verdict |
| --- | --- |
| On the hub, with flow state replicated to a standby | Rejected. The application's TCP socket dies with the hub, so no replication gives exactly-once delivery into it. |
| On a connector beside the application | Chosen. The hub relays ciphertext and holds nothing that matters, so failover is a change of route. |

A byte is acknowledged when it is in the application host's receive queue, by a message above QUIC. A QUIC ACK only says
that a gateway has seen a packet.

## How inner tunnels relate to paths

| option | verdict |
| --- | --- |
| One connection sprayed over all paths | Rejected. One packet number space over 20 ms and 600 ms reads reordering as loss. The uncoupled control stack keeps this design. |
| Multipath QUIC | Rejected without building it. The one Rust implementation cannot choose the path of a datagram or of an ACK, and reinjects only after closing a path. |
| A connection per path for video and bulk; voice and payment connections that move | The starting design, not built. A move needs `path_changed` and `ping`, costs a round trip before the lost bytes are resent, and causes false losses. |
| A connection per path for every class; nothing moves | Chosen. |

Hub failover needs flow offsets and reinjection anyway. With those, a payment changes path the way bulk does: its
unconfirmed chunks go out on another subflow at once. That removes the second mechanism, and no connection ever sees its
RTT jump. Payments, voice and session control share one subflow per path, because the hub treats them alike. A shop with
three uplinks has nine QUIC connections per connector.

Session control (open, finish, acknowledge, close) is flow 0. It gets ordering and exactly-once delivery from the same
code as any stream, which is what keeps a late copy of an opening from starting a payment again.

## Who owns each rate

The outer layer has no rate, window or retransmission. It reports a `PathSignal`. One controller per session and
direction sets the rate of every path from it; QUIC's controller is replaced by one that never limits.

The starting design allowed a backstop in the outer layer that holds packets while a queue is over budget. It is left
out: the controller's window already stops the sender within one feedback interval, and a second holder of packets is a
second queue. The outer class queues therefore only order the packets of one event-loop turn.
