# The fast path: sending video and bulk

This is the path from an application's socket to the leg's socket, on shops and connectors. It continues
[connector-cost.md](connector-cost.md). The aim was 0.65 millicores a shop (mc) instead of 1.55. **It was missed.**

All figures are from namespaces on one busy Intel Xeon guest, without link-time optimization: one connector on its own core, profiled
with `perf`. Equal runs differed by up to 50%, and the whole connector took 7 to 9 mc where an idle machine gives 5.6.

## Problem

Every write, signal and paced burst ran a turn of the session and the whole scheduler, over both subflows of every path: 171 times
per shop and second. Each byte was copied six times in user space.

## Design

| event | what runs |
| --- | --- |
| a socket is readable | one vectored read into the send buffer's blocks, and then the scheduler; a turn only if the session was idle |
| the scheduler runs | only the subflows whose timer in `SendTimers` has expired, or that have new work |
| a packet is sealed | its frame is built in one reused buffer, and quinn writes into a buffer that the packet then keeps |
| a burst is due | `send_due_bursts`: the pacer and the sealed packet. The last burst returns to the scheduler, which continues it with the next packet |
| a signal arrives | the time of the next burst is computed again |

The sealed packet stays in its subflow, and not in a table beside it. That costs one dependent load per burst, 0.01 to 0.02 mc. In return,
whatever replaces a subflow or withdraws its chunks discards the packet too, and a stale timer is harmless.

The timers are the existing `WorkQueue` heap. It takes 0.01 mc, so a timer wheel was not built.

The test for withdrawal found a fault of 0.2.1: after a policy denied a flow, the rest of its sealed packet still left, 18 kB in the test.

## Result

Alternating runs with 80 shops, in mc. "Sending" is the connector's `advance`: scheduler, QUIC, copies and turns. The new build also
has the call and receive stages, which moved work out of the turns, so not all of the difference is this path's.

| mix | sending, 0.2.1 | now | reading, 0.2.1 | now |
| --- | --- | --- | --- | --- |
| fleet | 1.74, 1.53, 1.10 | 1.03, 1.27, 1.62 | 0.49, 0.28, 0.21 | 0.28, 0.34, 0.36 |
| fleet with 0.1% loss | 2.21, 1.33 | 1.49, 1.37 | 0.51, 0.23 | 0.30, 0.32 |
| downloads | 2.35, 2.60 | 1.78, 2.22 | 0.83, 0.74 | 0.66, 0.95 |

The noise exceeds the gain in the fleet's mix. Also, a worker below 70% of a core batches less once it is cheaper, so equal loads hide
part of any gain. The counts are clearer. Per shop and second, with batch times of about 2 ms:

| | 0.2.1 | now |
| --- | --- | --- |
| turns for video and bulk, each with all subflows | 171 | those of reports and maintenance |
| runs of the scheduler, with about one elastic subflow each | | 87 |
| bursts without the scheduler | 0 | 6 to 29 |
| packets sealed; reads | | 28; 28 |

In overload, with 170 shops of the downloads mix on one core, 51% of the payload arrived instead of 22% (one run each).
With 240 shops it was 17% instead of 7%. Both builds then break invariant 2, with about 2,900 flow directions late after 6 s of drain and no byte lost.
A single flow is unchanged: 2.7, 2.9 and 2.1 Gbit/s before, and 2.6, 2.2 and 3.2 after. Its shop had 27 to 28 MB before, and 27 to 29 after.

## Each change by itself

Rows marked "switched" ran both variants in one process, which changed between them every 0.3 to 1.3 s. The others compare the
function's share in two profiles.

| change | effect | verdict |
| --- | --- | --- |
| timers per subflow, bursts without the scheduler, no turn for a write | sending with its turns, 100 shops: 1.39 to 1.48 and 1.17 in the fleet's mix; 2.28 to 1.70 in downloads. The parts were not timed apart | kept |
| one reused frame buffer | removes a reallocation: 0.02 to 0.04 mc, and 0.08 in downloads | kept |
| a sealed packet keeps quinn's buffer | removes a copy of 0.03 mc | kept |
| reading straight into the send buffer (switched) | 0 to -6% of reading, 0.015 mc. The kernel's copy now has the cache misses. A buffer of 256 kB per worker is gone | kept |
| prefetching a burst's bytes and a chunk's blocks (switched) | -0.02, +0.02 and +0.01 mc in three runs | reverted |
| all slow streams of a shop are read at the same instant (switched) | 17 packets a second instead of 28, but +1% of the connector in the fleet's mix and -3% in downloads. It lengthens the bursts ahead of voice | reverted |
| packets sized for 2% or 4% loss instead of 1%, at 0.1% link loss (switched) | 0 to -3% of the connector, for 1 to 3% more retransmitted bytes (calculated) | not kept |
| a blocked writer resumes at 40 to 56 kB of room instead of 16 (switched) | no gain in overload | not kept |

## Wrong guesses

- **Bursts are not the main event.** A busy worker's bursts have up to 16 segments, so most packets leave in one or two. Skipping idle
  subflows matters more.
- **`Bytes::clear` releases the allocation,** so the first frame buffer was never reused. Only the profile showed that.
- **The gateway's clock is not `CLOCK_BOOTTIME`.** It has a phase, here 1.876 s. The first switched runs ignored it, which inverted the result for
  direct reads, weakened that for prefetching by a quarter, and voided that for common read times. The table has the corrected or repeated ones.

## What stands in the way

One profile of the fleet's mix, with 100 shops and 6.8 mc in all: quinn 0.14, its encryption 0.11, copies of cold bytes 0.17, the turns 0.17,
and the rest of the scheduler about 0.35. Reading takes about 0.3, mostly in the kernel. `sendmmsg` takes 0.3 to 0.4, almost all per message and not
per byte, and most messages are voice.

- **The outer packet still passes the path's queue.** That copy takes 45 ns a segment: 0.015 mc in a connector, and by calculation 0.04 in a hub.
  Without it, sequence numbers would be assigned before the order of the classes is known, or each class would need a batch of its own. It was not built.
- **A backlogged download costs over twice as much per byte,** so an overloaded connector delivers less than a full one. A read then takes 27 µs
  for 15 kB, and half of that is the window update, which on loopback also runs the sender's transmission. Most sockets had windows of 15 or 30 kB,
  because their size follows the deliveries and the spare memory. Larger windows for backlogged streams are the next thing to try.
- Each write of an application causes an epoll event, also while its stream's read is postponed: 0.06 mc, and 0.15 in downloads.
  `SO_RCVLOWAT` would suppress those, but a handover would have to reset it.
