# Large QUIC packets, and one recovery mechanism for video and bulk

[datapath-cost.md](datapath-cost.md) has the CPU figures of this redesign and the others. Figures here are simulated.

## Problem

The connector took 70% of the data centre's CPU time, and no function had over 5% of it. Its time goes to cache misses: one
function that reads five cache lines per turn of a session took 1.8%, or about 230 ns a line. So the number of QUIC packets had to
fall. Each had 1,400 bytes, and each byte lay in two send buffers and passed two reassemblers.

## Options

| option | verdict |
| --- | --- |
| A large MTU for the existing QUIC streams | Not built. quinn fills a retransmission to the MTU, and has no size per packet. At 10% loss, a packet of 11 segments arrives in 31% of the attempts, and one of 44 in 1% |
| Fragments in the outer layer | Not built. They would leave back to back, 16 ms ahead of voice, or the outer layer would need a pacer. The hub would join and cut them again |
| Own AEAD with keys exported from TLS | Not built. Video and bulk would no longer be QUIC |
| One connection per path for all classes | Not built. quinn discards a packet that 128 others have overtaken, which voice does to bulk in a connector's backlog. Retransmitted payments would become large packets |
| **Chunks in DATAGRAM frames, cut into paced segments by the inner layer, and recovered by the reports' receipts** | Chosen. The sender picks each packet's size. A shop with three uplinks has six connections instead of nine |

A packet holds 16 ms of data, the time for which the receiver's inbox used to collect small ones. The inbox is deleted, and with it
the rules that guessed from a packet's length whether it holds only ACKs.

A packet of `k` segments saves about 2% of headers and is lost with probability `k p`. It is limited to `k p <= 1%`.

QUIC's ACKs cannot be turned off, and quinn caps their delay at the RTT or 25 ms. The elastic subflow therefore runs quinn's timers
400 ms late. That leaves about 2 ACKs a second instead of 40 for each of two classes.

## Results

The first column is the released build.

| scenario and figure | streams | large packets |
| --- | --- | --- |
| `reference-shop`: goodput up and down, % | 93.0, 92.5 | 94.8, 94.5 |
| `reordering`: goodput of the lossy shops, and of small files | 92.8, 91.6 | 94.0, 95.0 |
| `reordering-link`: spurious retransmissions, % | 0.55 | 0.006 |
| `mtu-black-hole`: goodput | 90.9 | 93.3 |
| `rough-network`: longest stall, ms | 329 | 417 |

The cost is in the last packet of a burst. On a path without recent loss, its loss is repaired after 166 ms plus one RTT, where QUIC's
probe timeout took about one RTT plus 25 to 40 ms (by calculation). An earlier probe would follow every video frame. Payments keep
QUIC's recovery.

## What failed

- **quinn's black-hole detection** runs although MTU discovery is off. After a few lost large packets it lowered the MTU, and refused
  every later datagram; four scenarios stalled. `min_mtu` cannot be raised, because Initials are padded to it. The adapter now resets the
  path when a datagram does not fit.
- **A fixed header size.** quinn adds an ACK frame to a packet when it likes, and a packet that is one byte too long takes one more
  segment. The sender reserves the largest overhead of the last one to two seconds.

## Staying on the best path

A slower path used to take whatever it could deliver in order, so each key frame spilled onto LTE. It now takes only the backlog above
250 ms, or 64 KB per flow. A greedy flow always has more than that queued, and its goodput did not fall.

## Not done

The ACK timer fault of quinn-proto has a test, `handshake_ack_stops_the_ack_timer_until_the_repair_ping`, and is not reported upstream.
