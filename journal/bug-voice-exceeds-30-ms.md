# Calls that gain over 30 ms

Found by the project's own measurements. Each was run again and traced. They are open; the congestion controller was not changed, because its
[last rewrite](controller-state-machine.md) had to be reverted.

## Random shops (`voice-1`)

Seven of the 1,000 shops from seed 600000 miss, in the simulator.

| seeds | p99, and the call alone (ms) | cause |
| --- | --- | --- |
| 600129, 600469, 600758 | 35; 12 to 19 | A satellite's handover has a gap, and takes a third or more of the capacity. The packets in flight make a queue of 50 to 70 ms for 0.25 s, before any feedback can arrive. That is no steady state. |
| 600266 | 41; 5.5 | The first transfer overshoots a policer, and the call takes 40 ms more for over a second, which is LTE's delay. |
| 600544, 600646 | 32 and 33; 20 and 21 | LTE of 3 to 4 Mbit/s. The link's grants and retransmissions leave 10 ms, and the transfer adds 12. One packet takes 3 to 4 ms there. |
| 600756 | 48; 35 | The link's jitter alone exceeds the limit. |

The gateway causes the second and third row.

## `radio-jitter` on busy cores (`voice-3`)

It passes seeds 1 to 20 in the simulator. On four cores of a host with a load average of 137, calls gained 69 ms in a void run. The control stream,
which crosses no gateway, gained 34 ms, so that host alone exceeds the limit. With the built-in recording of pauses, five of eight simulated seeds fail: three
with 30 to 41 ms, and two with 81 and 83% load.

## Recorded LTE links

For each millisecond of a trace of the mahimahi project, we computed the wait until its next delivery. No sender can do better.

| trace | time with a wait of over 30 ms | p99 of the wait (ms) |
| --- | --- | --- |
| `TMobile-LTE-short.up`, `.down` | 1.4%, 8.9% | 46, 391 |
| `Verizon-LTE-short.up`, `.down` | 3.7%, 4.9% | 518, 247 |

Each link alone thus exceeds the limit. With two links, `benchmarks/recorded_links.py` on the four driving uplinks has ten of 30 shops over 30 ms, at 39 to 66. For six of
them, even the shorter wait of both links has a p99 of 31 to 49 ms. For the other four it has 17 to 25 ms, and the gateway's queue adds the rest. No shop there
reaches 90% load. The traces are not in the repository, so this has no case of its own.

## The TCP fallback at 1% loss (`voice-2`)

Two of 100 round trips lose a segment, and its repair takes at least one RTT. TCP also noticed the loss only with the call's next datagram, 20 ms later.
A path on TCP that stalls often now repeats each datagram after 5 ms, whose ACK starts the repair. That costs 110 kbit/s per call.

At an RTT of 20 ms, p99 fell from 44 to 46 ms to 29 to 36 ms (`benchmarks/tcp_fallback.py --loss-pct 1`, two seeds and both directions, in namespaces on a busy host).
From an RTT of 30 ms, no single connection can meet the limit. At 60 ms, 10% of the round trips exceed it. Copies on a third connection could.
