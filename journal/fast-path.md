# A fast path under the session, and its call stage

At `a86962d9` a connector took 5.6 millicores a shop, 2.4 of them in its own code. A C prototype with the same cryptography
and system calls needed 0.15 for its own. Every packet, signal and timer ran the whole session. This entry has the common
design and the call stage; `fast-path-uploads.md` and `fast-path-downloads.md` have the other two stages.

**The call stage misses its aim.** Calls, reports and signals were to fall by 47%, and fell by 11 to 22% or a little more. Calls alone
were to cost half, and cost about nine tenths.

## The design

Packets pass three stages: receive, send and calls. The session's *turn* makes every decision, on its own timer and after
an exception: a handshake, a loss, a change of a path's condition, or a call from its owner that is no packet.

| option | verdict |
| --- | --- |
| Per-worker tables with copies of keys, sequence numbers and routes, as in the prototype | Not built. A policy, a failover, a revocation and a handover would each have to invalidate or write back every entry, and promises 2 to 4 would rest on that. |
| Each datum has one home, and the hot ones move into compact records that stage and turn share | Chosen. The slab of sessions is the flat table. The handover format is unchanged. |

| table | index | size |
| --- | --- | --- |
| a session's flags and times | session | its first cache line |
| datagram flows: handle, class, order | session, then a binary search | one line each; the only cached decision, which `set_profile` and shedding update |
| voice flows of a worker: session, identifier, quality | handle | two lines each |
| unacknowledged datagrams, with the bytes for an ICMP error | sequence number | 88 bytes each, no allocation |

A change sets `needs_turn`. The call stage then sends nothing, and leaves its queue to the turn. So no datagram leaves under
an outdated route, although it was queued before the change.

## Changes of the call stage

- A voice datagram that nothing competes with waits in one slot instead of the fair queue, is sealed into a worker's buffer,
  and hands its payload buffer to the copies, which return it 25 ms later. Repeats and copies use the same code.
- A direct packet is opened in a worker's buffer, and its datagram bypasses the session's event queue.
- A signal reaches the controller and the pacer. A report, a control message or a periodic choice of routes causes a turn only
  if it shows a loss or a change. The end-to-end loss had relied on frequent turns, so it has a timer from 1.5%.
- During a call, `Delivered` travels in a direct `Chunk` beside the report, which 0.2.1 already accepts.
  [An earlier attempt](connector-cost.md#one-acknowledgement-stream) put it into the report, and cost a call delay, perhaps
  because the peer then reported less often. Here the peer's reports keep their rate.
- Voice stayed in QUIC until a payment's receipt. On a path with under 0.3% loss, only the next packet now does. By itself,
  that took quinn's priority subflows from 0.15 to 0.08 millicores a shop (one profile each).

Only the last was measured alone.

## Results

Namespaces on one machine: 32 virtual Xeon cores of model 207, with compilers running on the others. Both builds are without
link-time optimization, so all costs are about 1.5 times those above. Three alternating runs of 90 shops of the fleet's mix on one
connector, under `perf record --call-graph dwarf`, in millicores a shop. The new build has all three stages.

| | `a86962d9` | `06aaf6cb` |
| --- | --- | --- |
| the connector | 8.57, 9.56, 9.56 | 7.46, 7.83, 7.98 |
| its urgent phase: calls, reports, signals and payments | 2.79, 2.92, 3.25 | 2.07, 2.39, 2.32 |
| of that, sending voice | 0.63, 0.67, 0.77 | 0.30, 0.38, 0.33 |
| of that, receiving | 1.00, 1.02, 1.12 | 0.72, 0.79, 0.79 |
| of that, the kernel's write to the application | 0.64, 0.63, 0.68 | 0.60, 0.63, 0.64 |
| turns and routes outside that phase | within the cost of downloads | 0.22, 0.25, 0.26 |
| voice at p99 in the worst shop, ms | 15.2, 13.5, 14.3 | 11.2, 13.6, 13.1 |
| 800 calls and nothing else, millicores a call | 0.91, 0.94, 1.03 | 0.86, 0.82, 0.92 |

The 11 to 22% count the later turns against the new build only, because the old one's cannot be told from its downloads.
The urgent phase alone fell by 18 to 29%.
In the simulator, which batches nothing, 18 shops and their connector ran 286,581 turns before and 10,407 after (callgrind).
That is 27 a second at each end, against an aim of 10: ten reports, a request for confirmations before each, four of maintenance, and payments.

## What failed

**Prefetching.** I expected about 35 serial cache misses for a voice packet in and out, and prefetched their lines in two levels.
One binary switched each group on and off every 17 to 67 ms. The cells count the connector's samples in user space, off and on:

| prefetch | 100 shops of the fleet's mix, overloaded | 200 shops with a call and thin streams |
| --- | --- | --- |
| keys, pacer, copies and receipts of a voice packet | 29,811 and 30,214 | 27,297 and 26,744 |
| controller, pacer and selector of a signal | 30,272 and 29,753 | 27,010 and 27,031 |
| the flows and sessions of a whole `recvmmsg` batch | 30,046 and 29,979 | 26,734 and 27,307 |

Prefetching a turn's state and the flows before maintenance gave 0.26 against 0.28 millicores. All were removed; `3075a945` has the first two.

**A lower fixed cost.** A lightly loaded worker pays 20 to 45 µs for each wake-up, and any bound on a call's wait needs that many wake-ups.
With 23 shops on fiber, and the cycle's ramp moved to lower utilizations (two runs each):

| the cycle grows from and to | hub: cores; wake-ups a second | connector | voice at p99, ms |
| --- | --- | --- | --- |
| **25 to 70%, kept** | 0.25, 0.26; 5,800 | 0.38, 0.37; 3,500 | 6.7, 7.8 |
| 12 to 60% | 0.24, 0.25; 4,600 | 0.31, 0.31; 1,900 | 7.3, 8.6 |
| 5 to 50% | 0.19, 0.20; 2,600 | 0.29, 0.31; 1,500 | 8.4, 9.9 |

That trades 2 ms of a call's delay for 0.07 cores, on a worker that has cores to spare. To try it, change `CYCLE_LENGTH`.
Waking only for urgent packets was not built: these shops send the hub an estimated 3,300 a second.

## What stands in the way

With calls alone, the kernel takes 63% of a full connector. The write to the application is 47%, of which nftables takes a
quarter and loopback delivery a third. So even without any code of its own, a core would carry under twice the calls. Left to try:

- The output rule renews its entry in `replies` for every datagram, which is 6% of the write. Once a second would do.
- A voice packet still looks up its flow in five tables of three crates, which takes 9% of that connector. One index that the
  driver keeps would replace them.
- Each datagram of real-time video is a QUIC packet, a tenth of the connector in that mix. Direct packets on elastic subflows need a new protocol version.
- The rest is flat: no function of the urgent phase exceeds 0.05 millicores a shop.

## What the three stages and cells cost elsewhere

`benchmarks/compare_builds.py`, release builds in namespaces on an idle machine of 32 EPYC cores, three alternating runs each. Each build ran its own lab.
A star marks a void run. During the second round of `16e1aabe`, the host withheld 258 core-seconds, against 16 to 56 in the others.

| case | figure | `a86962d9` | `16e1aabe` |
| --- | --- | --- | --- |
| `reference-shop` | voice at p99, ms; goodput was 95.1% in all | 4.4, 4.0, 3.9 | 3.9, 3.8, 3.8 |
| | a shop's memory, MB | 25.3, 24.9, 25.3 | 22.0, 22.3, 21.8 |
| `hub-faults` | stall on fiber, ms | 68, 69, 63 | 68, 110\*, 64 |
| | longest stall, ms; no resets | 1,506, 1,523, 1,518 | 691, 1,616\*, 1,525 |
| `single-flow` | Gbit/s | 5.0, 4.8, 4.8 | 5.1, 4.2, 4.6 |
| `hub-share`, 2 hub and 3 connector workers | Gbit/s per data-centre core | 0.62\*, 0.70\*, 0.64\* | 0.72\*, 0.67\*, 0.66\* |
| | voice at p99, ms | 14\*, 99\*, 41\* | 12\*, 19\*, 35\* |
| | a shop's memory, MB | 18.5, 17.4, 18.4 | 14.3, 14.4, 14.8 |

All runs of `hub-share` carried 3.4 Gbit/s, but the lab was over 2 ms late in each, so no pass is shown. A single flow may be
slower by a few percent. The new build has a regenerated `shop-code.ld`, which probably explains the lower memory.
