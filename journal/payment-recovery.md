# Payments and handshakes on long paths with short buffers

## Problem

Of 10,000 fuzz seeds, six missed a stall limit, and one of 7,666 on later code. Each had a path of over 370 ms whose
buffer holds 2 to 4 kB. We had blamed payments that skip the pacer, and handshakes that leave in one burst. Both were
only a part. All figures are simulated.

## Payments

In seed 160, two sessions upload over one 0.8 Mbit/s link. Their pacers do not know of each other, so the buffer is never
empty, and the link loses 3% of all packets. That average hides the cause. The buffer's limit is in bytes, so it drops
large packets and admits small ones. QUIC retransmits in full packets, and on an MTU of 1,280 each becomes two fragments,
back to back. One chunk went without a receipt for 4.1 s while reports and ACKs passed.

| option | verdict |
| --- | --- |
| Payments wait for the previous large packet of their session (`failover.md`) | Built earlier and kept. It cannot see another session's packets. |
| One pacer for all sessions of a path | Not built. It would not help downstream, where the sessions are on different connectors, nor behind foreign traffic. |
| A shorter timeout for restarting the stream | Not built. The restart sends the same full packets. |
| Repeat overdue chunks in DATAGRAM frames of 400 bytes | Chosen. Flows already have offsets and drop duplicates, so the receiver needed four lines. |

A copy is sent only after a receipt is overdue, so a path without loss carries none. It costs at most an eighth of the
path's rate. It also bypasses the gap in the QUIC stream, behind which the payments of other flows wait.

## Handshakes

In seed 9121 a session started 8 s after the hub's return. We spaced the handshakes first, and 56 of 60 runs still failed.
The trace showed why: the hub had died after the shop completed its handshake, and before the connector did. The
connector discarded its half during the outage. The shop kept its own, because it replaced only handshakes that it had
not completed itself, and then waited four answer timeouts. It now replaces every subflow without HANDSHAKE_DONE when a
path resumes.

The spacing stays: six Initials in one burst cannot pass a buffer of two packets. The first probe timeout also fell from 3
to 1.5 RTTs, since the outer layer has measured the path. Neither was measured apart from the copies.

After later changes to the controller, seed 9121 failed again, as the only one of 10,000 at 1aa0d26. The Initial of a
payment subflow was lost three times beside another session's upload, and QUIC's backoff allows no fourth try in 6 s. The
shop now repeats an unanswered Initial every half RTT. On 60 seeds of that reduced scenario, 3 runs fail instead of 8.

The remaining failures had two causes. The Finished shares a datagram with an Initial ACK, so QUIC pads it, and the
buffer drops it like the Initial. And the outer layer fragments these datagrams, but joined two halves only in order, on
a link that reorders a quarter of its packets. The longest stall in seconds, on 200 seeds of the reduced scenario:

| change, each added to the previous | runs over 6 s | median | p99 |
| --- | --- | --- | --- |
| none | 12 | 3.3 | 6.9 |
| the Handshake packet alone is repeated, about 250 bytes | 0 | 2.5 | 3.9 |
| fragments are joined in either order | 0 | 1.7 | 3.3 |
| a ping when a repeated handshake is confirmed | 0 | 1.7 | 3.4 |

The ping gains nothing there, because reports elicit ACKs anyway. A session test without traffic needs it: the first
stream bytes are lost with the Finished, and waited for a backed-off probe.

## Results

Failed runs of the reduced scenarios over different seeds, with the mean of the longest stall:

| scenario | before | copies, spacing, probe timeout | and replacement |
| --- | --- | --- | --- |
| seed 160 | 5 of 30; 2.1 s | 0 of 60; 1.2 s | |
| seed 1409 | 2 of 30; 1.8 s | 0 of 60; 1.8 s | |
| seed 9121 | 22 of 30; 5.9 s | 56 of 60; 7.3 s | 0 of 40; 0.7 s |
| `failover/short-buffer` | 11 of 12; 4.3 s | | 0 of 12; 1.4 s |
| `failover/interrupted-handshake` | 12 of 12; 5.6 s | | 0 of 12; 0.8 s |

## Reordering

A quinn receiver discards a packet that is 129 or more behind, and video and bulk had a loss threshold of 512 packets.
One upload on a 20 ms link, one run each:

| link | threshold 128 | 256 | 512 |
| --- | --- | --- | --- |
| 100 Mbit/s, 2% of packets 10 ms late | goodput 93.9%, none sent twice | 93.8%, none | 93.8%, none |
| 400 Mbit/s, the same | 92.9%, 2.0% twice | 92.0%, 2.0% | 92.6%, 2.0% |
| 400 Mbit/s, 0.1% loss | 93.6% | 93.5% | 93.6% |

So above 150 Mbit/s every packet that is 10 ms late is sent twice, which costs a point of goodput here, and no threshold
changes that. The threshold is now 129.

## With a packet-limited buffer

A review suspected that both repeaters only exploit the emulator, whose byte-limited buffer admits small packets. The link
model now has `buffer_packets`, and each mechanism was switched off in turn. The table has the longest payment stall in seconds,
as the median and the worst of ten seeds. The second scenario had two greedy uploads added.

| scenario | buffer | all | without chunk copies | without `ShallowBuffer` | without handshake copies |
| --- | --- | --- | --- | --- | --- |
| `short-buffer` | 2 kB | 1.1, 1.7 | 2.1, 3.6 | 1.4, 1.4 | |
| | 1 packet | 1.6, 1.9 | 3.6, 5.0 | 1.6, 2.9 | |
| | 3 packets | 1.0, 1.5 | 1.4, 1.9 | 1.3, 1.4 | |
| `interrupted-handshake` | 2 kB | 1.1, 1.3 | | | 1.3, 3.3 |
| | 1 packet | 2.0, 3.5 | | | 3.9, 9.0 |
| | 3 packets | 1.0, 1.1 | | | 3.2, 3.3 |

The suspicion was wrong: both repeaters gain most where the size of a packet does not matter. They help because they try again
sooner than QUIC's backoff does, so both stay. `ShallowBuffer` gains 0 to 0.3 s at the median, and no run needs it to meet 3 s.

Chunk copies no longer have a rate of their own. They count against the rate of payments, and are only spaced. Two packet
times of spacing left two of ten runs over 3 s with the one-packet buffer, so it is three, which is about what the old rate gave.
