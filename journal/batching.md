# Batching: what a packet costs, and why `hub-share` does not pass

Partly superseded: [datapath-cost.md](datapath-cost.md) replaces the inbox and the cycle, and removes the shop's sleep under contention.

All figures are from namespaces on one machine with 32 virtual AMD EPYC cores, unless they say "simulated". "Quiet" means
that nothing else ran on it, and gives the range of three alternating runs. "Shared" means that compilers ran on other
cores; those runs show a direction only. Runs were cut to 3 to 8 s of warm-up and 3 to 6 s of traffic.

## Problem

`hub-share` asks for 3.35 Gbit/s from 350 shops on one hub core and three connector cores. At a fifth of that size, the
hub already used 0.55 cores and the connectors 1.6.

## Roofline

Microbenchmarks gave 0.4 us for AES-GCM, 0.5 us to receive a datagram and 5 to 6 us to send one. They were not repeated.
The costs were instead measured in place, with `perf` on a hub at a fifth of `hub-share` (shared):

| work | share of the hub | cost | count per second at full size | cores |
| --- | --- | --- | --- | --- |
| `sendmmsg`; 28% of it is the delivery to the emulator | 32% | 8.6 us a message | 68,000 (simulated) | 0.58 |
| `recvmmsg` | 14% | 1.5 us a message | 257,000 | 0.39 |
| AES-GCM, open and seal | 14% | 1.0 us a packet | 385,000 | 0.39 |
| state machines, copies, wake-ups | 40% | | | |

System calls and cryptography alone come to 1.4 cores. The design's estimate of 3 Gbit/s a core assumed warm caches and
batches. Two thirds of the bytes come up 8 Mbit/s links, which deliver one packet every 1.5 ms, so GRO merges nothing.

The other profiles are flat. No function has over 8% of a connector: QUIC reception takes 20%, the sending scheduler
16%, TCP writes 17% and voice writes 7%. A shop takes 110 us per wake-up, 17% of it in the context switch.

## Changes

Most changes landed together, so CPU time is known only for their sum. The counts are per shop and second.

| change | own effect |
| --- | --- |
| A deferrable flag on ACKs and on stream data that more data follows. The receiver handles such packets together | 600 packets make 272 readable events (simulated, before video turns) |
| ACKs wait for another packet; feedback is early only after 16 large packets | 26 of the hub's 194 sends carry neither data nor voice (simulated) |
| Video flows take turns of 16 KB; a loaded worker reads slow one-way streams every 40 ms | not measured alone |
| Postponed timers no longer fire early; a path caches its next timer | not measured alone |
| A loaded worker wakes at most every 0.15 to 0.4 ms | at 590 Mbit/s, 1.1 Gbit/s per hub core with 0.4 ms and 0.55 without; 1 to 2 ms more voice delay (shared). Hence 0.15 ms while CPU is plentiful |
| Bursts last 8 times the timer's lateness above 0.15 ms (since replaced, see below) | none on an idle host or in the simulator |
| Short stream packets keep their order | single flow from 0.05-2.6 to 2.7-3.0 Gbit/s (shared, three runs each) |
| `connect` searches 256 ports, and `tcp_tw_reuse` is on | from a stall to 10,000 connections a second |
| mimalloc without huge pages, and `opt-level = "s"` for cold crates | largest shop from 25-27 to 20-22 MB; Gbit/s per hub core from 1.25-1.26 to 1.17-1.27 (quiet) |

Two fifths of `hub-share`, with two workers per connector (quiet). The machine is saturated in both columns, and the
lab's generators also became cheaper between them.

| | `baseline` (94d74b4) | 75eb5f3 |
| --- | --- | --- |
| payload, Gbit/s, of 1.34 offered | 0.80 to 1.08 | 1.26 to 1.27 |
| hub cores | 0.94 | 0.79 to 0.84 |
| connector cores | 3.31 to 3.34 | 2.47 to 2.51 |
| Gbit/s per hub core | 0.85 to 1.14 | 1.50 to 1.60 |
| Gbit/s per hub or connector core | 0.19 to 0.25 | 0.38 to 0.39 |
| voice p99, ms | 109 to 128 | 103 to 113 |
| single flow, Gbit/s | 2.1 to 2.5 | 1.6 to 1.7, before the ordering fix |

With the fix, eb6c0d7 carries 3.1 to 3.5 Gbit/s on a single flow (shared).

At full size, 75eb5f3 delivers 0.62 to 0.78 Gbit/s with 183 to 211 ms of voice delay. Already at two fifths, shops take 12 to
15 cores, generators 4 to 5 and the emulator 4. The lab therefore needs more than twice this machine, whatever the hub costs.

## A batch time instead of the timer's lateness

A timer is also late when the host withholds a core, where longer bursts save nothing: they raised the link's queue from 2 to
between 5 and 11 ms on shops that used a tenth of a core. The runtime now derives one batch time from the worker's utilization
and, in a shop, from its wait in the kernel's run queue. A shop also sleeps that long between iterations.

One run each of two fifths of `hub-share`, with fixed values and without link-time optimization:

| shop cycle and connector bursts | shop wake-ups per second | shop cores | connector cores |
| --- | --- | --- | --- |
| none | 1,080 | 16.2 | 1.89 |
| 4 ms | 396 | 9.4 | 1.86 |
| 8 ms | 223 | 6.9 | 1.78 |

A wake-up thus costs a shop about 75 us. At 8 ms, 64 of 140 shops missed the 30 ms, so the cycle stops at 6 ms. A gain of 8 on
the run-queue wait left the cycle at 1 ms on a machine that was 88% busy, hence 16.

A timer wake-up alone, in a microbenchmark of 500 processes, takes 29 us, 22 us on a fixed core, and 14 us if those processes
also share a grid of 1 ms. Long cycles therefore end on a grid; that was not measured alone in the gateway.

Fat link-time optimization, against a build with none, took the hub from 1.64 to 1.38 cores and the connectors from 4.58 to 3.74
at 70% of `hub-share` (one run each). Sending reports at most every 2 ms, and letting ACKs wait 2 ms between hub and
connector, gave nothing that exceeded the noise of a single flow.

A capture at the hub counted, per shop and second, 695 received messages and 152 sent to the shop. Of those, 50 are voice and
60 are data. Holding everything for the next voice packet would save about a tenth of the hub, and put voice behind each burst.

## What failed

- **Running a session later after passive input,** such as a signal, a received datagram or a confirmed delivery. Connectors took
  1.91 cores with it and 1.76 to 1.89 without (two runs each). A shop's packets already arrive together.
- **Ending a shop's sleep when a call's datagram arrives.** With 750 shops of `failover-storm`, voice took 40 ms with it and 36
  without. The extra wake-ups cost what the shorter wait gained.
- **One turn of 128 KB per stream and iteration,** to keep a single flow in the L2 cache: 2.85 to 2.88 Gbit/s, against 4.07 to 4.52.
- **Huge pages for the heap.** Shops took 7% less CPU time and 15 MB more memory. Hubs and connectors gained nothing.

- **At least four packets per burst.** It cut a shop's wake-ups from 960 to 580 a second and left its CPU time at 11% of a
  core (shared). The estimator took the bursts for jitter: voice on 20 Mbit/s LTE went from 2.4 to 7.1 ms, and returned
  late to a repaired fiber (simulated).
- **Postponing a read after one short read.** A fast stream has short reads too, so the rule now uses the average rate. This was
  the first guess for the single flow's stalls, and it gained nothing: 1.5 to 1.8 Gbit/s before, 0.4 to 2.0 after (quiet).
- **Moving every short packet to the end of a batch.** Above 1 Gbit/s, more than 128 packets overtook it, which is quinn's
  window for duplicates. The receiver discarded it, and the flow waited 40 to 100 ms for a retransmission. No drop counter
  showed that; a trace of the stream offsets did. 
  Before the fix, 3 of 18 runs fell below 0.4 Gbit/s; that was not diagnosed separately.
- **The longer feedback interval** made `cross-traffic` bimodal by seed (5,600 or 1,800 kbit/s) with the controller of that
  commit.

## Not built

- A single flow ends at the connector's one core, about 3 us a packet. QUIC packets that span several outer packets would
  remove about a third of that, and multiply the cost of each loss.
- Of a shop's 14 MB when idle, about 12 are clean pages of the binary and the C library, which the kernel maps in blocks of
  64 KiB to 2 MiB. `MADV_DONTNEED` after start-up would lower the figure and free no memory.
