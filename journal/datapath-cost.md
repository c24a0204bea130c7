# The data centre's CPU time: each redesign by itself

This continues [batching.md](batching.md). Figures are from namespaces on an idle machine with 32 virtual AMD EPYC cores without
AVX-512, unless they say "busy". The load is 40% of `hub-share` (140 shops, 1.34 Gbit/s), with four shops as processes, one hub worker
and two connector workers, 6 s of warm-up and 6 s of traffic. Each figure is one run. Equal runs gave 0.64 and 0.64 hub cores, and 1.30
and 1.35 connector cores, so a difference under 5% means nothing.

## Roofline

`crates/runtime/examples/roofline` relays and delivers the same traffic with only the system calls and the cryptography, on the loopback
interface, and wakes once a millisecond.

| shops | Gbit/s | relay cores | sink cores |
| --- | --- | --- | --- |
| 140, with a fully encrypted leg and a read every 40 ms | 1.35 | 0.42 | 0.55 |
| 350, the same | 2.98 of 3.38 | 0.94 | 1.27 |
| 140, with only headers encrypted on the leg and a read every 80 ms | 1.35 | 0.32 | 0.48 |
| 350, the same, waking every 1.5 ms | 3.38 | 0.68 | 1.02 |

With the released protocol, one core for a hub's share was thus below the roofline. The relay has an easier machine than the hub: no
veth pair, no emulator's packet socket in its softirq, and no 20 other busy cores that empty the shared cache.

## Redesigns

Each row changes one thing against the row that it names.

| | change | against | hub cores | connector cores | the hub's sends, thousands | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| A | before: QUIC streams, nine connections, the inbox | | 0.74 | 1.84 | 369 | |
| B | chunks in DATAGRAM frames, one recovery mechanism, six connections, no inbox; with D and E | A | 0.71 | 1.91 | 384 | no gain alone; needed for C |
| C | [packets that span several outer packets](large-packets.md) | B | 0.70 | 1.50 | 318 | kept |
| D | without "stay on the best path" | C | 0.72 | 1.51 | 335 | no CPU gain; kept for the LTE bytes |
| E | without the rare QUIC ACKs | C | 0.68 | 1.45 | 326 | no CPU gain; kept, as nothing needs those packets |
| F | a fixed cycle of 1 ms, with bursts of 4 ms | C | 0.64 | 1.30, 1.35 | 374, 294 | kept as a ramp |
| G | a fixed cycle of 2 ms | F | 0.60 | 1.19 | 279 | the ramp ends at 1.5 ms |
| H | the connector handles video and bulk only every 4 ms | F | 0.63 | 1.34 | 293 | no gain |
| I | a link much faster than the rate takes a packet's segments in one burst | F | 0.61 | 1.28 | 258 | dropped, see below |
| J | slow bulk is read every 80 ms instead of 40 | I | 0.58 | 1.23 | 233 | kept |
| K | the leg encrypts only the headers of video and bulk | F | 0.56 | 1.23 | 289 | kept |
| L | all paths' queues share recently used buffers | F | 0.67 | 1.41 | 294 | no gain, and 85 instead of 25 MB |
| M | the hub holds a shop's segments until the packet's last one | F | 0.69 | 1.37 | 288 | a loss: one more cold copy |
| N | [AF_XDP](af-xdp.md) | F | 0.52 | 1.37 | 315 | deleted |
| O | workers pinned to cores of their own | 0.61 and 1.26 in that series | 0.60 | 1.28 | 375 | no gain; 12 to 17% on four busy cores |
| P | prefetching the 7 KB of a subflow (busy, 35 shops) | 0.53, 0.54 | | 0.50, 0.50 | | nothing on a pinned worker; not worth `unsafe` |

- **One acknowledgement stream** was built only as far as E. The outer feedback ends at the hub and the reports at the connector, so they
  cannot be one message. [connector-cost.md](connector-cost.md) builds and measures the rest.
- The hub's other redesigns, and each batching rule, are in [hub-datapath.md](hub-datapath.md). Two guesses here were wrong: that copies
  cost only their 4.7% of the profile, and that packet rings gain nothing because they keep the kernel's receive stack.
- The connector's scan of its legs is now one lookup, and idle paths get no turn of the scheduler. Neither was measured alone.

## The cycle, and what it costs voice

A worker has a fixed cost of about 0.2 cores, because each wake-up finds its code out of the cache. The rest is 0.7 cores per Gbit/s in a
connector. Only a longer cycle lowers the fixed part. `reference-shop`, whose workers are about a third busy:

| ramp of the cycle, and of the bursts, by utilization | voice p99, ms: uploading shops | all shops | hub plus connector cores |
| --- | --- | --- | --- |
| both from 20%, with I | 2.8 | 8.8 | 1.42 |
| both from 40% | 2.4 | 3.2 | 1.62 |
| **cycle from 25%, bursts from 40%, without I** | 2.7 | 3.3 | 1.57 |

The cycle is cheap for voice, and bursts are not. I also trusts a serialization time that jitter can hide, so it was dropped.

## Where the time still goes

At full size, on two hub workers and four connector workers:

| | kernel | cryptography | copies | the rest |
| --- | --- | --- | --- | --- |
| hub | 50% | 20% | 5% | 25% |
| connector | 42% | about 10% | 6% | 42%, with no function over 1.2% |

Two thirds of the bytes reach the hub one packet per system-call message, because 8 Mbit/s links space them 1.5 ms apart.
`failover-storm` is all voice and 800-byte frames, where nothing can be merged without delaying it.

## A shop's memory

Of a flagship shop's 19 MB in steady state, 10.8 MB are clean pages of the binary, 2.2 MB those of the C library and 5.3 MB its heap
(busy machine, without cross-crate LTO). Three fewer connections and no second send buffer changed the peak by under 1 MB. Reaching 16 MB needs
a smaller binary for shops. Dropping the clean pages after start-up would lower the figure and free nothing that the kernel cannot reclaim already.
[shop-memory.md](shop-memory.md) reaches it with one binary.

## One flow

The longer cycle first cost the single flow a third of its rate: 3.0 to 3.3 Gbit/s, against 4.1 to 4.7 with the shop's cycle capped. Capping
the hub's and the connector's changed nothing. The shop emptied its application's socket and then slept, so it read one socket buffer per cycle.
Limiting a cycle to the time of 256 KB did not help, because the lower rate lengthens that time. The cycle is now at its least while a stream fills whole turns.

The shop then spent 30% of its time in `memmove`, twice what its five copies explain. One of them moves a frame to a few bytes past the same
offset of another page, which is known to be slow with `rep movsb` on Zen 3. With 128 unused bytes before the frame, alternating runs gave 3.66, 4.62 and 4.96 Gbit/s,
against 3.07, 4.40 and 4.30. The profile was not repeated.

## Against the released build

Three alternating runs, with every shop a process, 9 s of warm-up and 6 s of traffic, and 16 codegen units. At 40% the released build
has four connector workers, as in its own documentation, and the new one two.

| figure | `5796d34` | now |
| --- | --- | --- |
| 20% of `hub-share`: Gbit/s per hub or connector core | 0.30, 0.33, 0.33 | 0.46, 0.45, 0.46 |
| the same for wireguard-go with two threads (the first two runs void) | 0.35, 0.35, 0.35 | |
| 40%: Gbit/s per hub or connector core | 0.35, 0.38, 0.39 | 0.67, 0.70, 0.68 |
| 40%: Gbit/s per hub core | 1.41, 1.57, 1.62 | 2.00, 2.13, 2.07 |
| 40%: voice p99, ms | 56, 33, 24 | 19, 18, 18 |
| one flow, Gbit/s | 3.43, 2.95, 3.75 | 4.58, 4.43, 4.62 |
| one flow: the shop's peak memory, MB | 62, 48, 49 | 30, 31, 31 |

Not repeated since the release: four hub workers carried 3.2 times as much as one, four connector workers 4.6 times, and four connector
workers accepted 10,000 connections a second.

## Medians that include void runs

The method is that of `docs/sizing.md`.

| shops | Gbit/s | hub and connector workers | hub cores | connector cores | Gbit/s per core | voice, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 192 | 1.85 | 1, 4 | 0.88 (0.87 to 0.94) | 1.99 (1.98 to 2.02) | 0.63 (0.62 to 0.65) | 18 (16 to 100) |
| 350 | 3.35 | 2, 6 | 1.85 (1.74 to 1.86) | 3.88 (3.72 to 4.17) | 0.59 (0.54 to 0.62) | 58 (39 to 79) |

The target for 350 shops, one hub core and three connector cores, is **missed**. Two hub workers carry their traffic, but are too busy to keep voice
under 30 ms. One run with 192 shops and two with 350 on two hub workers were invalid, because the host withheld CPU time and the lab was over 2 ms late. They have the higher delays.
