# The connector's CPU time: acknowledgements, coalescing and buffers

This continues [datapath-cost.md](datapath-cost.md); [hub-datapath.md](hub-datapath.md) has the hub's side. CPU figures are from namespaces on five
cores of a busy Intel Xeon guest with AVX-512, without link-time optimization. One hub worker and one connector worker, which has a core to itself, carry
a quarter of `hub-share` (87 shops, 0.83 Gbit/s) or a fifth of `failover-storm` without its fault (210 shops). One shop is a process.
Nothing here was measured at full size: the one attempt on an idle machine started no run, probably because I had not installed iproute2 and nftables.

## Packets by kind

Simulated at `53d468b`, per shop and second, on the best path, with 70 and 105 shops:

| | `hub-share`, up | down | `failover-storm`, up | down |
| --- | --- | --- | --- | --- |
| outer packets with video or bulk | 568 | 283 | 62 | 0 |
| with voice | 59 | 58 | 50 | 50 |
| with a report or a payment | 11 | 11 | 12 | 11 |
| with feedback alone | 40 | 13 | 2 | 0 |
| QUIC packets of video or bulk | 93 | 95 | 48 | 0 |
| QUIC packets with a report | 10 | 10 | 10 | 10 |
| QUIC packets with an ACK alone | 0 | 0 | 0 | 2.3 |

Acknowledgements of all three kinds are only 7% and 13% of the outer packets. In `failover-storm`, the shop's reports mostly acknowledge the
connector's `Delivered` messages. The rest is the applications' own packets, and each finds its session out of the cache: a pointer chase
costs 150 to 185 ns a line beyond the 2 MB of L2. In that scenario a connector spends 29% on receiving QUIC packets, 23% in the scheduler,
15% on TCP sockets and 16% on voice sockets.

## Each change by itself

Separate runs differed by up to 14%. So one binary switched between the variants every 0.52 s, in random order, and each interval was compared with the
unchanged one of its round. Cells are the change of the connector's CPU time: trimmed means of 12 rounds, with a standard error of 0.6 to 1.5.
The cycle was fixed at 1.5 ms. The harness was 4 and 15 ms late, so these runs say nothing about delay.

| | change | `hub-share`, % | `failover-storm`, % | verdict |
| --- | --- | --- | --- | --- |
| A | one acknowledgement stream | -1.6 (hub -0.6) | -4.5 (hub -4.6) | reverted: it costs voice |
| B | input that needs no answer gives its path no turn, and does not poll QUIC during a call | -0.8 | -3.5 | kept |
| C | a subflow is prefetched before QUIC handles a packet | -1.5 | -2.6 | kept |
| D | one-way streams are coalesced for 40 ms | -4.7 | -4.9 (hub -3.5) | |
| E | the same for 80 ms | -7.8 | -9.2 (hub -3.0) | kept, while the receiver is busy |
| F | a packet holds 32 ms instead of 16 | -2.8 | | kept, while either end is busy |
| G | `Bytes` in the receive buffer: "Try slices of packets in the receive buffer" | -3.0 | 0.0 | reverted: H gains as much, and a slice keeps its whole packet |
| H | an empty receive buffer is freed, so the next flow gets cached memory | -2.4 | | kept |
| I | "Try building a datagram's frame in its queued buffer" | -0.1 | -0.5 | reverted |
| J | "Try FlowHandle as a generational slab key" | +1.3 | -2.0 | reverted |
| K | without the delayed read of slow streams | +5.6 | | the rule stays |
| | A to C, E to G, I and J together | -19.2 | -19.9 | |

D, E and the sum overstate the gain in `hub-share`: the uplinks are 90% full, so 4 to 8% fewer bytes arrived in the intervals after the switch.
F replaced the separate factor for packets under a rate limit.

**The leg lookup by key index** takes 0.5% of a connector with 48 legs. With the earlier scan, the comparisons alone took 1.0% (one profile each;
0.68 and 0.67 cores).

What was kept, against its parent commit, in three alternating runs with the production cycle:

| | connector cores before | after | voice p99 before, ms | after |
| --- | --- | --- | --- | --- |
| `hub-share` | 0.68, 0.66, 0.62 | 0.62, 0.64, 0.58 | 10.0, 10.0, 10.0 | 9.7, 10.2, 9.7 |
| `failover-storm` | 0.69, 0.64, 0.66 | 0.61, 0.60, 0.64 | 6.5, 6.5, 6.3 | 6.5, 6.1, 6.3 |

That is 6 to 7%, less than the rows add up to. The likely cause is that the cycle and the coalescing follow utilization, so a worker that has
become cheaper batches less. Below 40% of a core, E and F are off.

## One acknowledgement stream

The outer feedback ends at the hub, so it can share a packet with the others, but not a message. Three commits put all of them on data or voice.
The last column counts the shops whose call misses its limit in `lab population --seed 1000 --count 250` (simulated), where 99% must pass.

| commit | effect | misses |
| --- | --- | --- |
| none | | 2 |
| "Add early feedback only to a packet that has room for it" | feedback behind a full packet waits for the next voice packet | 3 |
| "Send periodic reports in voice packets" | a report, with QUIC's ACK, leaves up to 10 ms early or 12 ms late | 4 |
| "Acknowledge advancing video and bulk in reports" | delivered offsets need no reliable message, and so no report in return | 6 |
| all three | | 5 |

Any change moves one or two marginal shops. But seed 1226, a download over a low-orbit link, had 48 to 49 ms in all four runs with the third commit,
and passed in the four without. I did not find out why; that commit cuts the sender's reports, and with them its clock samples, from 10 to 3 a second.
The first two remove 5 to 10% of the packets and were not timed alone. The three together gain too little to risk that, so all were reverted.

## One flow

On these five cores the flow reached 2.8 Gbit/s with the shop at 0.68 cores, so the rate shows nothing. The shop spends 21% in `memmove`, 19% in AES-GCM
and 9% in the kernel's copies. The change of its CPU time per byte, in eight rounds:

| change | % |
| --- | --- |
| owned blocks in the send buffer: "Try reading a fast stream directly into its send buffer" | 0 ± 4 |
| 0.5 ms of read-ahead instead of 2, to stay in the L2 cache | +12 ± 5 |
| reports every 0.5 ms instead of 2, for the same reason | +5 ± 3 |

## Also tried

Three alternating runs each, as connector cores in the two scenarios:

| | `hub-share` | `failover-storm` | verdict |
| --- | --- | --- | --- |
| neither | 0.60, 0.60, 0.59 | 0.59, 0.60, 0.62 | |
| huge pages for the connector's heap | 0.61, 0.56, 0.56 | 0.57, 0.57, 0.60 | not kept: 35% more memory |
| ring's ciphers for QUIC | 0.58, 0.58, 0.55 | 0.57, 0.59, 0.62 | not kept: rustls deprecates that provider |

## Not built, and not deleted

- **One connection per path**, with thin video in voice's QUIC packets. [large-packets.md](large-packets.md) has the reasons; also, a hub could no longer
  shed that video. Row B of [datapath-cost.md](datapath-cost.md) measures six connections against nine.
- **The wait of deferrable ACKs** stays. In `failover-storm` it keeps 2.3 ACKs a second out of packets of their own, beside the 65 that a hub sends a shop.
- **Bursts of a busy sender** stay, although they gain nothing in `hub-share`. The rate limits use the same code, and the batch time is also the
  credit with which a pacer catches up after a long cycle.
