# The simulator and its fuzzer

## Problem

Real-time runs need free cores, differ from run to run, and cannot give a process its own clock. Failover bugs depend on
the order of events within a few milliseconds, so they need thousands of runs that can be repeated exactly.

## Design

`lab sim` runs the product's own `Shop`, `Hub` and `Connector`, with real encryption and real QUIC, on the link model,
workloads and checker of the namespace runner. Only the driver is modelled: sockets, disk, clocks and the store.

Time advances in windows no longer than the shortest one-way delay of an uplink. Nothing that a shop sends can reach a
hub in the same window, so all shops run in parallel. Hubs and connectors step among themselves at their own one-way
delay. A shop may lead the hubs by its downstream delay and trail them by its upstream delay. Packets change hands in a fixed order, so one seed gives one history on any number of threads; a test compares
the histories of 1 and 4 threads.

| option | result |
| --- | --- |
| A fluid or packet model of the gateways | Rejected. The bugs below are in the code, and in quinn, not in the design. |
| Null ciphers | Rejected. AES is 9% of the profile, and invariant 7 looks for clear text. |
| Hubs and connectors always on separate threads | 24 s against 14 s for a part of `herding`: a 0.1 ms step holds too few packets. They run in parallel only above 12 packets per step. |

The simulator gives computation no time. It cannot show what a saturated core does, and it models the runtime's sockets
instead of running them. Two bugs in the table below were visible only on real processes for these reasons.

## Speed

A packet costs 14 to 45 µs in small scenarios, and 80 µs with 400 shops on a fully loaded machine, where it misses the
cache at every step. The profile of that run is flat:

| part | share |
| --- | --- |
| quinn and rustls | 16% |
| `node` | 16% |
| allocator | 12% |
| `tunnel` | 11% |
| simulator, link model, workloads, checker | 10% |
| AES-GCM | 9% |
| `proxy` | 7% |
| handshakes, kernel, other | 19% |

So the simulator's own code could gain at most a tenth. One item was a product bug: a connector ran the timers of all
its legs on every turn, about 8% with 12 hubs.

With 4,200 shops the profile is as flat: quinn 14%, `node`, AES and the lab 12% each, the allocator and `proxy` 8% each.
We expected cache misses to dominate, but a packet costs 24 µs with 90 shops too. Four changes were made. Each was
measured by itself on a sixth of `herding-fleet` (700 shops, 2 hubs, 8 s; development build, one thread, busy machine):

| variant | CPU seconds in two runs |
| --- | --- |
| all changes, without huge pages | 69.6, 77.8 |
| a turn per packet, instead of the 150 µs cycle of a loaded worker | 89.4, 72.8 |
| each shop runs once per one-way delay, instead of once per round trip | 81.7, 72.8 |
| with `MIMALLOC_ALLOW_THP=2` | 64.5, 64.6 |

- The cycle and the lookahead each gain about 5 to 10% on average, which is within this machine's noise. We had rejected
  the cycle as a delay that the product does not have. The runtime has had one since.
- Huge pages gain about 12%. The binary turns them off for the sake of shops, and mimalloc cannot turn them on after its
  start, so they need the variable.
- The fourth change is the order of work. With nested `rayon` loops, a thread that waited for a step of the hubs took
  thousands of shops, and the next step waited for it: 8 threads used 3 to 5 cores on `herding-fleet`. Now a thread takes
  one shop at a time, and only while no hub or connector is ready. 13 threads use 11 cores on `fleet`.
- The event heap is 2% of the profile, so no calendar queue was built.

## The fleet

The full runs are in `first-release-results.md`. The first one of `herding-fleet`, at 5091071 and before the changes above,
passed with 7.4 ms in the worst shop. It took 7,722 CPU-s, and 4,650 after them.
At 1aa0d26 the worst shop had 28.7, 30.4 and 28.8 ms on three seeds, and at 3d2e169 it has 8.3, 8.9 and 8.2 ms. That fits the
damped move after a route change that 8dc0e34 fixed (`path-moves.md`), but no run isolates that commit. The later runs cost
5,870 CPU-s, on a machine with every core busy. In `fleet`, the worst shop went from 15.5 ms at 314f62a to 12.6 ms, and the
longest stall of any flow from 0.96 to 1.52 s. Each is one run, and the cause of the longer stall was not examined.

Before that, only shortened copies had run, once each, with all shops and hubs:

| | `herding-fleet` (bd8ce87) | `fleet` (7c21546) |
| --- | --- | --- |
| warm-up + duration | 6 + 20 s, not 8 + 70 | 7 + 7 s, not 60 + 120 |
| events | cut at 1 s, recovery at 10 s, +80 ms at 14 s; check windows moved with them | hub kill at 1 s for 2 s, push at 3 s, site kill at 4.5 s |
| cost | 2,036 CPU-s, 22 min, 9.3 GB | 1,828 CPU-s, 16 min, 21 GB |
| payload | 13.1 Gbit/s | 40.25 Gbit/s |
| invariants | hold | hold |
| voice p99, worst shop | 21.9 ms (pooled 6.2) | **49 ms**; 34 shops over 30 |
| voice delivered, worst shop | 99.3% | **98%**; 19 shops under 99 |
| other checks | pass: swing 2.4%, goodput 90.7%, at most 1 reversal | pass: stall 215 ms on fiber and 762 ms overall, no reset, policy in 609 ms |

Both misses of `fleet` showed with 81 shops too.

- **98% delivered came from the shortening.** For a shop that both faults touch, the settled window was the second before
  the first kill. The datagrams in flight at the kill are lost, and two of 100 are 2%. Pooled delivery was 99.99% up to
  0.1 s before the kill, and 95% in that last 0.1 s.
- **The delay was real.** Rural shops use half of their LTE link for cameras. A frame of six packets builds no queue at
  any rate, so the controller's estimate crept 15 to 45% above the capacity, and the next keyframe queued for up to
  49 ms. The worst of 40 such shops had 24.9 ms at p99. Without doubling of the steps while the sender is bursty it had
  18.1 ms, and with growth also scaled by the square of the backlog 12.4 ms (`traps/bursty-sender`).

## What the fuzzer checks

`lab fuzz` draws up to 4 shops, 5 hubs, 3 connectors, 4 link profiles and 7 faults. A failing scenario is reduced by
removing one fault, group, flow, uplink or impairment at a time while the same check fails.

The first version judged only the invariants, and 800 seeds found one bug. That was too weak: a gateway that stalls
until the drain breaks no invariant. Each scenario now also requires no reset unless an edge was killed, progress of
payments and calls from 5 s after the last fault, and, in a quarter of the seeds, a stall under 3 s for one hub fault on
steady links. Faults of up to 70 s outlast the NAT and connector timeouts.

## Bugs found

| found by | symptom | cause |
| --- | --- | --- |
| fuzzer | Datagrams of a closed flow were never refused | The flow's handle was removed before their outcomes. |
| fuzzer, 3 of 600 seeds | A session stalled for 10 to 40 s after its handshake | quinn-proto stops the delayed-ACK timer when a handshake packet carries an ACK. A ping now restarts it. |
| fuzzer, seeds 837 and 1046 | A failure went unnoticed for 42 s | Feedback from a peer that had been paused for 39 s set the liveness timeout to 44 s. |
| fuzzer, seed 973 | Failover on three satellite links took 3.2 s | An idle path with the same RTT counted as proof that the hub was alive until its next keepalive. |
| fuzzer, seeds 912, 1397, 1624 | A shop was killed while it still owed a refusal | A lost datagram was reported after up to 1.6 s; the promise allows 1 s. |
| fuzzer, seed 1496 | Payments waited 7 s beside two idle paths | They stayed pinned to a path whose subflow was still in its handshake. |
| fuzzer, seeds 1938 and 4267 | A voice datagram was delivered twice | It shared a packet with its copy and with the flow's opening, and a flow was not real-time until it had been accepted. |
| fuzzer, 6 of 3,400 seeds | Payments stalled for 3 to 5 s on slow links | They skipped the pacer and overflowed a 2 kB buffer (`failover.md`). |
| fuzzer, seed 14876 | A shop reset its streams when it resumed after 39 s | It counted its own pause as a connector's silence, by an answer from before the pause (`failover/paused-shop`). |
| fuzzer, seed 8096 | Invariant 2 failed: 16 bytes acknowledged, none received | A fault of the lab. The application had read 16 bytes of its 24-byte header when the connector was killed, and recorded nothing. It now records them, and they count only for a connection whose header they match. |
| `field/rolling-restart` | Bulk stalled for 0.3 to 6.6 s after a graceful move | The new hub's first rate sample covered its time as a standby. |
| `field/one-direction-fails` | A shop changed hubs 8 times in 30 s | 50% loss on fiber looked like a dead hub, although it answered on LTE. |
| real processes | A new flow hung on a dead connector | The exit was announced while a query was in flight, and the application reconnected within 1 ms. |
| real processes | Datagrams vanished after a shop's restart | The connector closed the flow's socket at once, and the kernel rate-limits its own ICMP errors. |

## Results of fuzzing

| commit | seeds | invariant violations, resets, panics | missed stall limits |
| --- | --- | --- | --- |
| 2ebf8e8 | 0 to 9,999 | 0 | 6: seeds 1409, 3916, 6564, 9121, 9517, 9693 |
| bbb0389 | 0 to 7,665, stopped for lack of time | 0 | 1: seed 160 |
| 314f62a | 300 to 9,999, and 0 to 299 in the test suite | 0 | 0 |
| 824d20c | 10,000 to 13,999 | 0 | 0 |
| 1aa0d26 | 0 to 9,999 | 0 | 1: seed 9121 |
| b32a113 | 0 to 9,999 | 0 | 0; seed 4631 delivers 37% of a call, as at 4c9273a |
| 3c57217 | 0 to 9,999 | 0 | the same |
| with the fixes for 4631 and 9121 | 10,000 to 25,900 | 1 reset: seed 14876 | 0 |
| 2896586 | 0 to 9,999 | 1 false report by the lab: seed 8096 | 0 |
| 3d2e169 | 0 to 22,500, stopped for lack of time | 0 | 0 |

Each change of behaviour redraws the marginal seeds, so one clean run says little about the margin. The run at 2896586
therefore had stricter limits, which were not committed: 3.5 s instead of 6, 2.5 s instead of 3, and 70% of a call instead
of 50%. Three seeds missed them, all on satellite links with 20 ms buffers: 6129 with 4.5 s after recovery, and 61 and 72 with
2.7 and 2.5 s in a failover. On other seeds, the first scenario stayed under 4.5 s in 24 runs. **Open:** that of seed 61 took
3.015 s in one of 30 runs. Its RTT is 614 ms, and the connector learns of the new hub after 1.5 s. The rest is presumably
retransmission, which was not traced.

Every missed stall limit had a link of over 370 ms RTT whose buffer holds 2 to 4 kB, which is one or two packets.
`payment-recovery.md` has the two causes. For a while the test suite ran seeds 300 to 599 to avoid seed 160, which hid a
real fault. It now runs 0 to 299.

In seed 4631 the call was on a path with 96 ms upstream and 17 ms downstream, while the connector's reports returned on
one with 55 ms downstream. Only reports carried the clock, so the age bound was 96 + 55 ms. The selector halved the round
trips and took the path as fit for voice. The documents claimed the least return delay of any path, and now that holds.

| option | verdict |
| --- | --- |
| Correct only the selector | Rejected. It would refuse a path whose RTT is 113 ms. |
| Reports on every path | Rejected. They cost bytes on idle and metered links at all times, and a late copy would look like a stall. |
| A report on the path with the least one-way delay, once a second while datagrams arrive within 30 ms of their deadlines | Chosen. It costs nothing on ordinary links. The seed went from 37% to 100%. A first version sent a new frame type, at which an earlier build resets all flows. |
| The selector uses the delay out on one path and back on another | Also built. The clock offset cancels in that sum, so it needs no symmetry. Without it, a call stays on a path with 153 ms upstream if that has the least RTT. |

`failover/opposite-asymmetry` has one shop for each of the two, and both went from 0% to 100%.

`cargo fuzz run TARGET`, without a sanitizer and with debug assertions, found no crash in 10 minutes per process at be6f28a:

| target | input | runs |
| --- | --- | --- |
| `packet` | outer headers and frames | 68,057,707 |
| `policy` | signed policies and their text | 7,733,921 |
| `cluster` | four gateways with raw packets, IP packets and corrupted authenticated messages of both layers | 32,471 |
| `cluster` at 3d2e169, with `-len_control=0`, in three processes | the same | 71,815 |

At 50 runs a second, libFuzzer's default let the inputs of `cluster` grow to only 8 bytes, so an earlier run of 18,477 had shown
little. Without that limit, coverage rose from 11,107 to 13,509 edges.
