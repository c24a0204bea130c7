# Where the time goes at full size

Each section is one run of the main job on several machines. A new one follows each large change.

## Release 0.2.1, with one role per machine

**Question:** before the redesign, how far is the fleet from the hardware's limit, and do the machines compute, wait or
straggle?

`fleet-wide` ran once: 4,200 shops, 63,000 flows and 40.2 Gbit/s offered, for 20 s of warm-up and 75 s. It had 156 shared
virtual machines of 8 AMD EPYC cores: **66 hubs** of 2 workers, 42 connectors of 3 workers, and 48 machines with hosted
shops and one shop process each. One hub was killed at 20 s, a policy was pushed at 40 s, and a third of the hubs were
killed at 55 s.

**The run is void.** The harness was 49 ms late at p99, and offered 83% of its schedule. No byte was lost, no flow was
reset, and no payment failed after the warm-up. 69 datagrams were not refused in time; the ten that the report lists took
2.1 s, all in the warm-up.

### Against the limit

The job runs for a fixed time, so its cost is the payload that arrives and the cores that carry it.

| | measured | limit | how the limit is counted |
| --- | --- | --- | --- |
| payload | 35.0 Gbit/s | 40.2 | the offered load |
| cores of hubs and connectors, without interrupts | 122.8 (hubs 50.0, connectors 72.8) | about 12 | 4,200 shops at 2.9 millicores, the cost of a C prototype with the same cryptography, system calls and TCP writes, on a faster CPU |
| hub changes | at least 13,900, of which 9,400 in the first 10 s of traffic | about 1,500 | the shops of the killed hubs |

### Phases

| phase, per shop | half | 90% | last | 70 simulated shops without noise |
| --- | --- | --- | --- | --- |
| start: has a policy | not recorded | not recorded | 3.8 s | |
| steady: round trip added to voice, p99 | 95 ms | 169 ms | 205 ms | 8 ms |
| whole run: the same, median | 26 ms | 44 ms | 92 ms | |
| whole run: the control stream, which passes no gateway; median and p99 | 18 and 88 ms | 32 and 160 ms | 70 and 672 ms | 0 |
| steady: time added to a payment, p99 | 79 ms | 192 ms | 1,984 ms | |
| steady: goodput | 87% | 24% | 1.4% | 99.5% |
| hub crash: longest stall of payments and voice | 76 ms | 180 ms | 2,260 ms | |
| policy push: acknowledged | 1,749 ms | 1,856 ms | 2,068 ms | |
| loss of a site: longest stall of payments and voice | 82 ms | 149 ms | 1,421 ms | |
| whole run: longest stall of any flow | 997 ms | 2,143 ms | 5,454 ms; 66 shops over 3 s | 349 ms |

### What the machines did

Mean cores of a machine's 8, sampled on each machine from 2 to 19 s:

| | hubs | connectors | shops |
| --- | --- | --- | --- |
| computing: gateways in user space | 0.42 | 0.93 | 0.06 |
| sending: gateways in the kernel | 0.38 | 0.80 | 0.05 |
| the lab, with its hosted shops | 1.20 | 1.48 | 2.09 |
| other, mostly the tunnel of the machines' own network | 1.33 | 1.32 | 0.88 |
| on disk | 0 | 0 | 0 |
| withheld by the host (steal): mean; worst machine | 1.55; 5.1 | 1.09; 4.0 | 1.62; 4.9 |
| idle | 2.94 | 2.34 | 3.19 |
| in addition: gateways waiting for a core | 0.28 | 0.65 | 0.08 |

### Why the last shops were last

Their machines were slower, and they did not move. The longest stall and the worst voice delivery were both on one
connector whose host withheld 3.7 cores, which made its packets up to 0.6 s late. Shops on machines that paused for over
a fifth of the time had a median goodput of 57%, against 94% on quiet machines.

### What follows

| finding | evidence | answer |
| --- | --- | --- |
| Gateways are busy with too much work per packet. | Ten times the limit's cores. A lightly loaded worker costs about 0.35 cores: twelve hubs took 4.5 to 4.9 cores for traffic that one carries on 0.7. | a fast path under the session |
| Every hub worker has a leg to every connector worker. | 16,632 legs, and 1.6 packets per batch at a connector, against 14 with one hub. On one idle machine with 280 shops, three connectors took 25% more CPU time with 12 hubs than with one, and a hub 30% more with 12 connectors than with three (two runs each). | sites and cells |
| The start of traffic caused a storm of hub changes. | Most had the cause "the previous hub does not reach a connector". Hub logs had over 100,000 changes of a leg's state. Shops reported about 4,100 failed payments that the checker did not see. | not traced |
| The simulator does not reproduce the lost goodput. | With this run's noise, 70 simulated shops delivered 99%, and the worst 75 to 81%. | trace the tail on real processes |
| With one role per machine, these machines cannot give a valid run. | Between eight idle ones, all to all, the one-way delay at p99 rose by 2 to 5 ms at up to 500 Mbit/s each, by 13 to 32 ms at 1,000, and by over 128 ms at 2,000 (seven of the eight). | a hub, its connectors and their shops on one machine |

Eight such machines each ran a share of `hub-share` alone, once per size. All valid runs had voice within 14 ms:

| shops | valid runs | worst call within 30 ms | cores of hub and connector |
| --- | --- | --- | --- |
| 70 | 5 of 8 | 7 of 8 | 1.0 to 1.3 |
| 105 | 2 of 8 | 5 of 8 | 1.2 to 1.5 |
| 140 | 1 of 8 | 4 of 8 | 1.7 to 2.5 |

So about 60 machines could carry the fleet, with most traffic on no network.

Hub logs were cut at 400 kB, which affected 39 of the 66, so the counts of events are lower bounds. The per-shop figures
came from a patched `lab merge`.

## The first stages of the fast path, and cells

These have no run at full size yet. The hub's stage is unchanged, and on one machine the connectors' stages raised the capacity by
only [13 to 29%](capacity-benchmark.md), so the connectors' CPU time is still the limit. Placement by cells has run only on loopback.

## Cells on 60 machines

**Questions, written before the runs:** With one hub, one connector and about 70 shops on each of 60 machines, do 4,200 shops get their
40 Gbit/s through a hub crash, a push and a site's loss? How many cores and hub changes does that take, and why are the last shops last?
One machine runs at most 600 shops, and has neither a real network nor hosts that withhold cores unevenly. Six machines go first, because
cells have never run on real ones.

Each machine is a shared virtual machine of 8 AMD EPYC cores. Unless stated, `fleet-wide` ran with 20 s of warm-up and 80 s of traffic: a hub
is killed at 20 s and returns at 30 s, a policy is pushed at 40 s, and a third of the hubs are killed at 55 s.

### The first runs, `dfc8eb11`

Both are void. The limit of the cores is 2.9 millicores a shop, as above.

| | 6 machines, 420 shops | 60 machines, 4,200 shops |
| --- | --- | --- |
| payload, Gbit/s; the limit | 3.94; 4.02 | 34.7; 40.2 |
| cores of hubs and connectors; the limit | 5.4; 1.2 | 64.3; 12 |
| hub changes; forced by the faults | 386; 337 | 38,166; 1,646 |
| shops whose machines were on time | 25% | 0.5% |
| before the faults, half, 90% and last shop: voice at p99, ms | 11, 23, 26 | 65, 113, no call |
| the same: goodput, % | 99.7, 99.4, 99.0 | 46, 10, 0 |
| invariants | hold | 2 and 5 fail |

Of 480 cores before the faults, hubs and connectors computed on 36 and were in the kernel on 32. The lab took 127, the hosts withheld 53, and 137 were idle.
Most of the rest carried the machines' own network, which 57% of the packets crossed. No time was spent on disk.

**The pool of 60 connectors collapsed when the traffic began.** For 20 s the hubs carried a fifth of the load. Each of the four connectors that I examined had dropped 125,000 to
349,000 packets by then, and the MTU of many legs had fallen to 256 bytes. Shops changed their hub 31,000 times, and most did not return to their cell within the run.
I took the following for the cause, from reading the code. It is real, but the next run showed that it was not the trigger:

- A call without a path offers each datagram to the pool, and a lookup that ended at this connector was forgotten at once. So each datagram asked 59 connectors.
- With 90 calls, one silent leg thus causes up to 265,000 urgent questions a second. They delay the other connectors' feedback, whose legs then fall silent too.
- Six connectors ask a twelfth as much. The result is now kept for 10 ms for each connector that answered.

**Two shops never recovered,** and 28 of their streams neither ended nor got an error. Their connector last learned their 13th and 27th hub change.
Each failover abandons a QUIC stream, and a peer allows four. A subflow without a stream sent no report, and no timer replaced it, while its new credit took a hub that the
shop had left. A test of a session reproduces that state. That those two shops were in it is inferred from their logs.
Wrong guesses first: quinn leaks stream credit under loss (300 random runs showed no leak); direct packets lose their numbering; a report outgrows its packet.

A simulated connector at a tenth of a core's speed, with 500 calls and repeated pauses, did not run again for 10 s after the calls had ended. Its input from applications may be unbounded. That is not traced.

### With fewer lookups, and an allowance for pauses, `ab87bfee`

**Question, written before the run:** were the lookups of calls the cause of the collapse, and do the changes of [fleet-tail.md](fleet-tail.md) hold on real hosts?

They were not the cause. For 20 s the hubs carried 2 to 9 Gbit/s, and the payload was 28.9 Gbit/s, while the hosts withheld 102 cores. But shops changed their hub 7,573
times instead of 38,166, and no stream stayed open without an error.

**Question:** what do the connectors compute then? A profile needs a pool of 60 with all calls and flows, but not their bytes, so 20 machines ran three connectors each.

In the first 6 s, a connector spent 41% of its time on socket lookups for other connectors, and 28% on its own questions about source ports. A connector that starts before
its first policy had claimed all ports, for two minutes. So each of 58,000 connections asked 59 connectors. That fault was known as a delay of single payments, and I had
not connected the two. The profile took 5 core-hours, and the run with the wrong guess 44.

### With the ports fixed, `ca3a9b45` and that change

**Question:** does the fleet start once no connector claims all ports, and what limits it then?

It reached its load within 10 s. The run is void, and had no link-time optimization. The payload was 33.1 Gbit/s on 56.5 cores, with 3,201 hub changes for 1,603 forced ones.
No payment failed, no flow was reset and no byte was lost. 657 streams ended late, and one datagram arrived after 171 ms, on a machine that paused for 30% of the time.

The hosts withheld 83 to 94 of the 480 cores, and only 3% of the shops had punctual machines. Before the site's loss, half of the shops had 98.8% of their goodput, and a tenth under 41%.
Afterwards, with a third of the payload on the machines' network, half had under 69%.

### The present code, `90a3f81d`

**Question, written before the run:** with a release build and the whole scenario, which of the targets hold, and how far are the cores from the limit?

`fleet-wide` ran unchanged, on **60 hubs**. Some machines had an older processor, without AVX-512. **The run is void:** the harness was 31 ms late at p99, and the machines of only
2 shops were on time. Resets and failed payments were 0, and no byte was lost. Every other target is missed.

| | measured | target | limit |
| --- | --- | --- | --- |
| payload, Gbit/s | 32.9 | 39.8 | 40.2, the offered load |
| cores of hubs and connectors | 61.9 (24.9 and 37.1) | 36 | 12, counted as above |
| hub changes | 4,362, of which 1,840 were returns or moves for load | 2,384 | 1,589, forced by the faults |
| shops with a stall over 3 s | 342 | 0 | |
| invariant 2: streams that ended after the drain's 10 s | 3,538 | 0 | |
| invariant 4: datagrams older than 150 ms | 3, at most 185 ms | 0 | |
| invariant 5: datagrams not refused in time | 1,799; the three that I read took 2.2 s | 0 | |

| per shop: half, 90%, last | voice at p99, ms | payment at p99, ms | goodput, % | stall of payments and voice, ms |
| --- | --- | --- | --- | --- |
| steady | 42, 164, 228 | 38, 268, 2,014 | 99.2, 30, 1.8 | 62, 509, 5,465 |
| hub crash | 46, 184, 226 | 50, 242, 2,945 | 99.0, 27, 1.4 | 68, 425, 6,979 |
| policy push | 48, 179, 227 | 48, 214, 15,625 | 99.0, 26, 0.4 | 67, 336, 15,014 |
| loss of a site | 130, 215, no call | 120, 467, 28,047 | 61, 8.7, 0.1 | 151, 1,024, 29,951 |

All shops had a policy after 4.7 s, and acknowledged the push after 2.4, 2.7 and 3.9 s. The control stream, which passes no gateway, had 47, 242 and 770 ms at p99.

| cores of 480, steady | computing | in the kernel | waiting for a core |
| --- | --- | --- | --- |
| hubs | 13.3 | 11.9 | 15.8 |
| connectors | 19.1 | 16.2 | 17.3 |
| the lab | 84.8 | 67.8 | 126.5 |

The hosts withheld 60 cores, 152 were idle, and none waited for a disk.

**The last shops were on slower machines.** In 16 of the 19 figures, the last one had its connector on one machine, which paused for 60% of the time and for up to 876 ms. Their connections last for the whole run, and
cannot leave it. After the site's loss, the machines' network was the limit: the hubs carried 26 to 29 Gbit/s, and its delay over the whole run was 92 ms one way at p99.
The three late datagrams are not traced. A pause of the receiving generator would explain them, and so would one between the gateway's check and its write.

**What stands in the way:**

- A cell of 70 shops costs a core, or 14.7 millicores a shop, against 9.5 with interrupts for 360 shops on an idle machine. Small cells batch little: a hub received 1.3 packets at a time.
- The lab takes 2.5 times the gateways' cores, so a host that withholds half of a machine starves all. Fewer shops a machine would help that, and raise the cost a shop.
- A connector that is short of CPU time does not share it well. That needs the one overload scheme.
