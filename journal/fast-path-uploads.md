# The fast path of received streams

This is the receive stage: from a leg's socket to the application's socket. It continues [connector-cost.md](connector-cost.md).
All figures are from namespaces on one machine, a 32-core AMD EPYC guest (Zen 5, Linux 7.3) without performance counters, while
compilers ran on its other cores. The unit µc is a millionth of a core for each shop.

## The problem

A profile of 0.2.1, with 100 shops of `hub-share` on one connector, had 8,700 µc, of which uploads took about 3,300:

| work | µc | why |
| --- | --- | --- |
| TCP writes in the kernel, and their `SIOCOUTQ` | 1,350 | 445 of it in nftables; about 20 µs a write, whatever its size |
| own code for each segment | 420 | each repeated the leg's lookup and update, and touched its session three times |
| copies | 300 | into the packet, then into the stream's buffer |
| own code for each chunk | 300 | six lookups of a flow for each write |
| `recvmmsg`; quinn; inner and outer AES-GCM; the allocator | 250; 250; 310; 150 | |

With 0.1% loss, packets have 10 segments instead of about 25, and the writes double.

## The design

1. **A batch of a leg** (`connector/receive.rs`). Admission, the leg's lookup and its update run once for a GRO batch. A first
   stage opens all packets, and a second passes their segments on, and prefetches the destination two segments ahead.
2. **A segment touches no session.** The newest packet of each path is one cache line in a table beside the sessions.
   Overtaken packets and early segments are in the same structure, so loss and reordering take no other path.
3. **Writes from the decrypted packet** (`flow/readable.rs`). A stream keeps slices of packets, and one `send` or `writev` takes them.
   A slice keeps its whole packet, which is why an earlier attempt was reverted. Now the next `advance` copies what the socket has not taken.
4. **Confirmation at report time.** For video and bulk, the driver calls `SIOCOUTQ` when the session asks, directly before a report.
   Only that result acknowledges bytes, as before. Payments, ends of stream, resets and streams between shops are confirmed at once, and so is
   whatever the request leaves unconfirmed.
5. **One write for a cut chunk.** While the worker is busy, the last chunk of a packet waits for its continuation, up to 32 kB or
   the next report. Only one-way streams do that.

## Each change by itself

Separate runs differed by 30%. So one connector switched between variants in random order, every 41 ms, or every 430 ms where a variant's effect
outlasts the switch. The batching was fixed at that of a full worker. The load was 120 to 160 shops of `hub-share` without calls and downloads.
Cells are the change of the connector's CPU time in percent, against all of 1 to 4 without the second stage. The standard error is 1 to 3.

| variant | no loss | 0.1% loss | verdict |
| --- | --- | --- | --- |
| without 1 and 2: each packet by itself, touching its session | +6.0, +3.5 | -0.8, +1.7, +3.9 | 1 and 2 kept |
| without 3: a copy into the stream | +0.8, +6.4 | +2.6, +3.7, +4.2 | 3 kept |
| without 4: `SIOCOUTQ` after each write | +0.3, +2.4 | +1.8, +5.3 | 4 kept |
| 5 | -6.1 | **-17.9** | kept; the lab was late in both runs |
| every chunk waits, not only a packet's last, up to 32 kB | +1.6, -4.5 | -9.7, -14.3 | not kept: more delay, and colder bytes |
| the same up to 16 kB | +1.4 | -4.8 | |
| the second stage with its prefetches | +0.8 | +1.2, -1.9 | kept: timed alone, the receive stage took 7.7 ± 1.8% less |
| a prefetch of the next destination after each copy, without stages | +1.4 | +0.1, -0.9 | not kept: +0.3% of the stage |
| a pool of packet buffers of 66 kB, last in, first out | +1.8, +4.8 | +6.7, +3.3, +3.9 | **not kept** |
| one quinn `Endpoint` that decodes the short headers of all subflows | -0.2 | +2.5, -0.1 | not kept: -1.9 ± 1.6% of the stage |

The second figure without loss and the matching one with loss are means of ratios, which the noise raises by about 1.5.

## Wrong guesses

- **A pool would keep buffers warm.** A packet takes 16 to 40 ms to arrive, so its buffer is cold by then in any case. Buffers of
  one size then spread the live bytes over more pages than mimalloc's size classes do. That cause is a guess too.
- **Fewer `ioctl` calls would gain much.** They were 55 µc. An application on the connector's host has acknowledged a write when `send` returns,
  so 0.2.1 made about one call a write, with a warm socket. The request saves more where the application is on another host, which was not measured.
- **BBR would split the writes.** `ss` shows one ACK for each write. A test with CUBIC was not possible: the kernel refused it as a namespace's default.
- **The profile's hottest own instruction was a load from the stack.** It could not be forwarded from narrower stores, and so waited
  for the previous segment's copy. The hub had shown [the same](hub-datapath.md).

Two versions had bugs. The report that waited for its confirmations forgot the path of a clock sample. And the first staged version let
a frame that was joined from fragments overtake the others, which the differential test found.

## Whole runs against 0.2.1

Commit `2d5c1422` had the other stages too, and no link-time optimization. Each cell is one run, so only large differences count.

| load | 0.2.1 | `2d5c1422` |
| --- | --- | --- |
| 140 shops that only upload: connector millicores a shop; loopback packets per shop and second | 4.9; 125 | 4.7; 108 |
| the same with 0.1% loss | 5.1; 186, with 0.84 Gbit/s | 4.9; 116, with 0.91 Gbit/s |
| one flow, Gbit/s: median and range of seven alternating runs on four busy cores | 3.2 (3.1 to 4.3) | 3.2 (1.6 to 3.8) |

These gains are far below the sum of the rows above. The connector was at 0.7 cores, and a worker that becomes cheaper batches less. That is the
likely cause, and was not isolated. **The aim of two thirds of 0.2.1's time for uploads is not shown.**

### Overload

A capacity run of two connectors had not drained within 14 s. Here, hub and connector shared one core, with the whole mix of `hub-share`.
Cells are the payload delivered, and the time from the end of the traffic to the end of the run.

| shops | 0.2.1 | `2d5c1422` |
| --- | --- | --- |
| 90 | 104%, 4 s | 98%, 4 s |
| 105 | 62%, 6 s | 80%, 4 s |
| 120 | 28%, 8 s | 45%, 8 s |
| 150 | 7%, 9 s, 1,049 streams with late bytes | 20%, 7 s, 67 such streams |

Neither build lost a byte, and the long drain did not appear. Both deliver less in all as the overload grows. Simulated with 35 shops and a connector
of speed 0.1, 0.25 and 0.4, 0.2.1 carried 24, 259 and 336 Mbit/s, and this build 24, 250 and 336.

## What is left

With 140 such shops and changes 1 to 4, uploads took about 2,500 µc:

| work | µc |
| --- | --- |
| TCP writes, about 42 a second; nftables had 410 of it | 1,250 |
| own code | 540 |
| quinn: about 15 dependent cache misses for each packet, behind private pointers | 220 |
| inner AES-GCM; outer AES-GCM of 11 bytes | 140; 70 |
| `recvmmsg`; the one copy into the packet | 120; 130 |

Half is the kernel's cost for each write. Their number is now near the number of streams times the rate at which a shop releases them, 6.25 a
second. Fewer writes would need more delay.
