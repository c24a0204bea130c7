# Running the fleet on several machines

## Problem

The fleet needs about 400 cores of shops, so it spans machines. Only their own addresses are routed, and their
network is slow and uneven: 0.13 to 1 Gbit/s between two machines and 1 to 6 ms one way, where the scenarios
allow 2 ms between hub and connector. The last section has the hardware and the latest figures.

## Design

Each link's queue lives on one machine. A packet leaves in a UDP datagram with the time at which it must
arrive, as soon as that time is known, so the link's delay hides the transfer. An upstream is one queue on one
machine. Its stage runs half an uplink delay early on the way up and as much late on the way down, which hides
both transfers and puts packets from all machines back in order. Faults need no messages: all machines add
their byte counts every 100 ms, and each resolves `busiest` from the same sums.

A transfer that outlasts the link's delay counts as lateness, and that voided every run. Counting lateness from
a packet's arrival at its machine would have made some of them valid. That was rejected: the gateways did see
the delay, so the run was not the scenario. The report shows the delay between machines beside the lateness.

## Steps

All on 3 hubs and 3 connectors, with the shops of `fleet-thin`. Each row is one run, and the machines differ
between rows, so only large differences mean anything.

| change | shops | one way at p99 | lateness at p99 | payload of offered |
| --- | --- | --- | --- | --- |
| first run: a datagram per wake-up, real-time priority, one hub worker | 1,050 | 39 ms | 21 ms | 23% |
| three hub workers, four connector workers | 1,050 | 117 ms | 60 ms | 45% |
| batches of up to 3 ms, shops placed by their hub, more shop machines | 1,050 | 74 ms | 45 ms | 44% |
| half the load, two cores left free | 525 | 32 ms | 20 ms | 94% |
| no priorities | 525 | 12 ms | 9 ms | 100% |
| nice values, no pinning, emulator every 0.3 ms, release build | 525 | 7 ms | 4.3 ms | 100% |

Wrong guesses:

- **Batching alone would fix the delay.** The tunnel process was indeed near one core, but it also waited for a
  core as long as it ran. Real-time threads displaced it, and leaving two cores free did not help, because the
  scheduler did not move it there. The emulator was also pinned to the cores that take the network's interrupts.
- **The network's limit is bytes.** A hub's tunnel process used 0.6 cores at 290 Mbit/s (10,000 shops) and 0.7
  at 850 Mbit/s. The limit is datagrams, and a site failure multiplies them: the surviving hubs then talk to a
  third of all shop machines. Packets toward a hub now share a datagram whatever their shop, and the batch
  interval between hubs and connectors grows with their number.
- **Nice values would also suit 1,050 shops on one machine.** The shops outweighed everything else, and
  lateness went from 12 ms to 3.8 s. Reverted.
- **The clocks would stay together.** They drifted by up to 35 ppm, which the second offset measurement
  caught. With chrony on every machine the reported error was mostly 1 to 3 ms, of which 0.5 to 0.9 ms is
  half of the fastest round trip.

## What scale showed in the product

- A connector with one worker cannot serve 350 shops: it needed 3.3 cores, later 2.9. A hub saturated at
  100,000 packets/s per worker, and 350 thin shops send 125,000.
- Starting is no problem: 4,200 shops had a policy after 2.0 s, and 9,999 after 3.9 s.
- Jitter of 10 to 40 ms on the path reads as a queue. The controller then holds busy shops below their demand,
  and strict priority gave their bulk flows no byte for 30 to 120 s. Every waiting flow now gets a share.
- On a real shared link, one of three greedy shops took 80% of it. After a hub change another's download
  stalled for 49 s. A three-shop scenario reproduced it in the simulator, with a stall of 6 s.
  Repeated on the final build, the same faults gave a longest stall of 0.93 s.
- etcd logged a warning for every request, because the certificates had a common name, and a restart of all
  members waited 3 s for nothing. Both are fixed: recovery from the loss of all hubs fell from 4.7 s to under 1 s. The
  warning's cause turned out to be another one: see [design-review.md](design-review.md#running-the-manual).

## A second attempt at a valid run

A run is valid if 99% of all deliveries are under 2 ms late. Half of them cross between a hub and a connector, where
`fleet-thin` hides 2 ms. That leg must therefore take under 4 ms at about p98, batching included.

**The network alone**, with a UDP probe between four otherwise idle machines, one way and above the minimum of 0.3 ms:

| load per machine, each way | datagram | p90 | p99 |
| --- | --- | --- | --- |
| 2 Mbit/s | 200 B | 0.8 to 1.0 ms | 1.5 to 2.2 ms |
| about 450 Mbit/s | 5 kB | 0.8 to 1.3 ms | 2.4 to 4.2 ms |
| about 900 Mbit/s | 5 kB | 1.3 to 2.3 ms | 10 to 125 ms |
| about 900 Mbit/s | 20 kB | 2.6 to 3.6 ms | 11 to 17 ms |
| up to 500 Mbit/s, with an idle-priority spinner on every core | mixed | 11 to 31 ms | 17 to 94 ms |

A hub of `fleet-thin` sends about 850 Mbit/s, and 1,300 after the site failure. So the limit is missed before any gateway
runs. The spinners were meant to spare the wake-ups of halted cores. Their result suggests that the host charges a machine's
network to the same CPU quota as its cores.

Machines also differ: under one probe their steal time ranged from 0 to 3 cores and their p99 from 3 to 20 ms. Every later
cluster had a few spares. The best machines got the hubs and connectors, and the worst got nothing.

**With gateways**, at 350 shops per hub, in runs of 18 s without faults. Rows between two rules are from the same machines.

| hubs | change | lateness at p99 |
| --- | --- | --- |
| 4 | before | 26 ms |
| 4 | shops pinned; real-time emulators and generators on all machines | 34 ms |
| 4 | the same with half the batch intervals | 39 ms |
| 4 | nice values instead; three shards and 16 kB datagrams; a tick of 0.6 ms | 9 ms |
| --- | | |
| 3 | no thread of a hub or connector pinned | 35 ms one way |
| 3 | every thread pinned, away from the cores with the network's interrupts | 58 ms |
| 3 | every thread pinned, on those cores too | 36 ms |
| 3 | only a connector's workers and shards pinned | 14 ms; no gain when repeated on other machines |
| --- | | |
| 3 | one datagram per machine instead of per shard, full at 7.4 kB | 38 ms |
| 3 | full at 14 kB | 30 ms |
| 3 | full at 30 kB | 19 ms |

- **Shop machines are solved.** With pinned shops, and real-time priority only for the lab's pinned threads, they are 0.6 to 1.1 ms
  late at p99 unless the hubs' packets arrive late. Before, their generators alone were 5 to 25 ms late.
- Real-time threads on a hub's machine made the network's process wait for a core a fifth of the time.
- One shard of a hub's machine took all downlink packets and half of the others. It now has only the former.
- What remains is a queue on the way from hubs to connectors, the busiest direction, with about 0.1% of loss. It rises and
  falls on all connectors together. The controllers take it for a bottleneck, which it is.
- Keeping that leg on one machine is not possible: every hub talks to every connector, and one of each takes 5 of 8 cores.

**The long stalls are traced.** A full `fleet-thin` at d137f6d had stalls of up to 15 s, at 39 ms of lateness. In its history, the
gaps over 8 s that were examined were upstream voice in the 12 s after the site failure, while the same shop's streams and
downstream voice went on. Two of the twelve connectors had 750 of the 1,281 gaps over 2.5 s. Their machines received 190 and 245 ms
late at p99, so that voice was past its age limit. No product fault was found there.

One was found on a slow machine. A connector that was short of CPU time reported its backlog as 880 ms of queue, and its shops
refused 96% of their voice for the whole run. That is fixed (b30b102).

### All runs at full size

Every one is void.

| scenario | commit | workers of a hub, a connector | lateness at p99 | Gbit/s | longest stall | also |
| --- | --- | --- | --- | --- | --- | --- |
| `fleet-thin` | d137f6d | 3, 4 | 39 ms | 8.02 | 15 s | |
| | 67a676c | 3, 4 | 34 ms | 8.15 | 17 s | 11 ms of clock error, because the NTP server's machine had been given up; one datagram at 154 ms |
| | 67a676c | 3, 4 | 29 ms | 7.34 | 94 s | 51 payments failed; not traced, but the connectors' workers ran or waited for a core 93% of the time |
| | 4c9273a | 3, 5 | 33 ms | 8.19 | 22 s | |
| with 24 hubs | 67a676c | 2, 4 | 11 ms | 8.57 | 8.1 s | one datagram at 174 ms |
| 10,000 shops | 67a676c | 1, 2 | 9 ms | 2.30 | 30 s | two datagrams at 158 and 164 ms |
| | 67a676c | 2, 4 | 13 ms | 2.37 | 2.4 s | one datagram at 157 ms |
| `failover-storm` | e70a7e4 and pinned shops | 2, 4 | 3.9 ms | 0.58 | 0.73 s | all checks held but voice delay, at 67 ms |
| | 67a676c | 2, 4 | 7.8 ms | 0.58 | 1.0 s | voice delay 124 ms |

The 30 s stall was a second product fault. An overloaded connector dropped video without slowing its senders: one shop filled its LTE
uplink for 27 s while its cameras delivered nothing. 4c9273a addresses that. The last `fleet-thin` had no failed payment, but it
also had more workers, so it does not isolate the fix.

## The gap of 8 s

With 24 hubs, upstream voice of 13 shops stopped for 8.0 s from one second after the site failure, while their streams and
downstream voice went on. The one that was examined had not changed hubs. The suspects were a slow pair of machines and a
hold-down in the gateway, which also reaches 8 s.

A simulation of 16 `fleet-thin` shops added delay from the hubs to the connectors only: 60 to 1,000 ms, as a step or a ramp, once for
0.3 to 3 s or eight times in a row, in 39 combinations.

| added delay | longest gap of voice, shops with fiber | shops with LTE and satellite |
| --- | --- | --- |
| 100 ms for 3 s | 0.12 s | 3.6 s |
| 150 ms for 3 s | 3.4 s | 3.5 s |
| 1,000 ms for 3 s, falling for 1 s | 4.0 s | 4.0 s |
| 250 ms for 0.2 s, eight times | 0.47 s | 0.48 s |

That gives the same picture: upstream voice expires, and streams go on. In no combination did a gap outlast the delay by more than 0.6 s,
so no hold-down prolongs it. After the site failure, one pair of hub and connector carried 11 shops on average, which fits 13. A queue of over 130 ms
between two machines is therefore the probable cause. The run's own packets were not kept, so that is not proven.

## Open after the second attempt

- A connector's workers waited for a core half as long as they ran, on machines with over two idle cores. Pinning them gave no
  repeatable gain. One fast, lightly loaded connector machine received as late as the others, which points at the hubs' side.

## The tables of the second attempt

| all void | limit | `fleet-thin` | `fleet-thin`, 24 hubs | 10,000 shops | `failover-storm` | `fleet-wide` |
| --- | --- | --- | --- | --- | --- | --- |
| commit | | 4c9273a | 67a676c | 67a676c | 67a676c | before 7267bc7 |
| shops; hubs, and as many connectors | | 4,200; 12 | 4,200; 24 | 10,000; 24 | 1,050; 3 | 4,200; 60 |
| machines | | 74 | 98 | 104 | 20 | 236, half with 6 cores |
| H, C, D | | 3, 5, 24 | 2, 4, 48 | 2, 4, 48 | 2, 4, 6 | 2, 3, 120 |
| cold start: all shops have a policy | 30 s | 2.2 s | 2.3 s | 4.8 s | 1.6 s | 2.4 s |
| payload offered, Gbit/s | | 8.6 | 8.6 | 2.4 | 0.58 | 40.2 |
| delivered before the first fault | | 8.60 | 8.63 | 2.39 | | 31.6 |
| delivered over the run | 8.4; `fleet-wide` 40 | **8.19** | 8.57 | 2.37 | 0.58 | **29.2** |
| flow resets, failed payments | 0 | 0 | 0 | 0 | 0 resets | 0 |
| invariants other than 2 and 4 | hold | hold | hold | hold | hold | hold |
| invariant 2: streams incomplete after the 10 s drain | 0 | **5,862** | **661** | 0 | 0 | **14,858** |
| invariant 4: datagrams over 150 ms | 0 | 0 | **1**, 174 ms | **1**, 157 ms | 0 | 0 |
| longest stall; shops over the limit | 3 s | **22 s**; 445 | **8.1 s**; 13 | 2.4 s; 0 | 1.0 s; 0 | **120 s**; 2,528 |
| the same for payments and voice on fiber | 0.3 s | **21 s** | **8.1 s** | **0.56 s** | **0.30 s**, just over | **6.2 s** |
| added voice round trip at p99, worst shop | 30 ms | **209 ms** | **198 ms** | **225 ms** | **124 ms** | **196 ms** |
| the same, all shops pooled; before the first fault | | 100; 65 ms | 65; 37 ms | 54; 42 ms | | 130 ms |
| voice delivered, worst shop | 99% | **85%** | **95.6%** | **94.4%** | 99.05% | **92%** |
| policy acknowledged by every shop | 2 s | 1.5 s | 1.2 s | 1.5 s | | **3.2 s** |
| cores before the first fault: busiest hub; mean connector | | 1.7; 2.9 | 1.1; 2.1 | 1.1; 1.9 | | 1.0 |
| peak MB of a shop, a hub, a connector | | 24, 59, 300 | 22, 39, 170 | 17, 61, 662 | 14, 40, 244 | 244, 85, 618 |
| harness lateness at p99 | 2 ms | **33 ms** | **11 ms** | **13 ms** | **7.8 ms** | **28 ms** |
| one way between machines at p99 | | 39 ms | 16 ms | 16 ms | 9.5 ms | 43 ms |
| packets lost between machines | | 0.07% | 0.0002% | 0.01% | 0.01% | 0.001% |
| clock error | | 1.8 ms | 1.8 ms | 1.9 ms | 1.0 ms | 6.0 ms |

- In `fleet-thin`, the connectors' machines received packets 78 to 262 ms late at p99. The long stalls that were traced, in two
  other runs, were upstream voice after the site failure, while streams and downstream voice went on. In one, most fell on the
  machines with such delays. The other's 8.1 s fit a queue between one hub's machine and one connector's, which was not observed directly.
- Invariant 2 also counts bytes that were accepted and are still queued. The violations that were read are of that kind.
- The late datagrams arrived at shops that shared a virtual core with 14 to 30 others. These commits had no [timer](write-deadline.md)
  that cancels a late write, in the gateway or in the lab's sender.
- Other runs of the same scenarios were worse, also with a stall of 94 s and 51 failed payments, when connectors were short of
  CPU time before 4c9273a. They are listed above.
- The run with 10,000 shops is `fleet-thin` with its groups scaled up, a tenth of the video and bulk rates,
  2 frames per second, calls that are silent 80% of the time, 15 s of warm-up and 30 s of traffic.
- `fleet-wide` was not repeated, because it loads each hub's machine as `fleet-thin` does. Its figures, and those of the next two
  sections, are from an older gateway and lab.

### Throughput against hub count

`fleet-wide` with shops in proportion to hubs, over 30 s without faults. Hubs and connectors had 6 cores
and shop machines 8. All three runs are void.

| hubs | shops | machines | offered, Gbit/s | delivered | per hub | per hub core | one way between machines at p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | 1,050 | 60 | 10.1 | 9.8 | 0.65 | 0.84 | 17 ms |
| 30 | 2,100 | 120 | 20.1 | 19.1 | 0.64 | 0.77 | 23 ms |
| 60 | 4,200 | 236 | 40.2 | 31.6 | 0.53 | 0.61, with faults | 43 ms, with faults |

No hub was short of CPU. Every hub talks to every connector, so the delay between machines grows with
their number, and the controllers take that delay for a queue.

### CPU as seen from outside

These are the four or five busiest machines of each run, all with connectors. The outside figure includes the
host's work for the machine. It confirms the machine's total, not the split between processes.

| run | busy by the host's account | busy by the machine's own | of which the connector |
| --- | --- | --- | --- |
| `fleet-thin`, 8 cores | 97 to 98% | 86 to 89% | 3.4 cores |
| `fleet-wide`, 6 cores | 96 to 97% | 77 to 78% | 1.5 cores |

## A third attempt, with rate limits and a control stream

The tables are [below](#the-tables-of-the-third-attempt). `fleet-thin`, `failover-storm` and the runs on 15 and 30 hubs used ea17f9a with the fix of the limited stream's tail;
those on 60 hubs used bff7d64. All are void. They cost 560 core-hours with the smaller runs.

| | second attempt | third |
| --- | --- | --- |
| `fleet-thin` on 24 hubs: longest stall; of payments and voice on fiber | 8.1 s; 8.1 s | 3.8 s; 0.42 s |
| `fleet-wide`: payload; shops with a stall over 3 s | 29.2 Gbit/s; 2,528 | 37.0 Gbit/s; 25 |
| `fleet-wide`: streams incomplete after 10 s | 14,858 | 10, and all completed |

The machines differ between the attempts, so this does not isolate the gateway's changes.

- The control stream answers the old question. Pooled, it has 38 of voice's 63 ms in `fleet-thin` and 84 of 100 ms in `fleet-wide`. A single shop's voice
  was up to 131 ms above its own control stream, so the harness does not explain everything.
- Half of `fleet-thin` (2,100 shops, 12 hubs, 60 machines, 50 s) kept all invariants at 100% of the load, with stalls of 2.0 s and 299 ms, and the harness 5.1 ms late.
- `failover-storm` depends on the machines. Before the new congestion controller it had 44 ms of voice delay and a stall of 1.6 s on the best 24 of 36 (2.8 ms late), and
  108 ms and 3.0 s on all 36 (5.9 ms late).
- On 60 hubs the drain went on for 30 s at a trickle. One cause fits: a limit grew fast only below 2 ms of delay, which a leg with jitter seldom shows.
  The fluid model reproduced it (1.3% of the capacity after 4 s, instead of 40%), and it is fixed. The cluster runs were not repeated.
- The 38 s stall of one flagship is not traced. Its log shows no uplink down for more than 80 ms, and three changes of hub, two of them for loss. The report's timeline
  was lost: its copy failed, and the cluster was given back before that was noticed.
- Jitter alone reproduces the rest. Three simulated `fleet-wide` shops, one of each group, offer 51.9 Mbit/s. At 15 ms the fiber's rate decays to nearly zero while LTE and satellite
  stay full. This is not fixed.

  | `app_jitter_ms` | 0 to 8 | 12 | 15 | 20 | 30 |
  | --- | --- | --- | --- | --- | --- |
  | payload, Mbit/s | 51.9 | 44.6 | 31.8 | 30.2 | 34.0 |
  | longest stall, s | 0.4 | 1.4 | 2.4 | 4.4 | 0.7 |
  | MB on LTE | 31 | 60 | 176 | 178 | 26 |

## The tables of the third attempt

One run each, and all are void.

**Hardware.** KVM virtual machines with 8 cores on shared AMD EPYC hosts, with Linux 7.3. Hubs and connectors got the machines
with the least scheduling delay, and the worst sixth or so was left out. The network is a user-space tunnel. Between idle machines,
its one-way delay at p99 is about 2 ms without load, 4 ms at 450 Mbit/s and 10 ms or more at 900.

### The fleet

Both scenarios kill the busiest hub, restart it, push a policy, and then kill a third of the hubs. `fleet-thin` ran with
`hubs.count = 24` instead of 12, to halve the load on each machine's network. Misses are bold.

| | limit | `fleet-thin`, 24 hubs | `fleet-wide`, 60 hubs |
| --- | --- | --- | --- |
| shops; machines | | 4,200; 120 | 4,200; 220 |
| cold start of all shops | 30 s | 2.7 s | 2.5 s |
| payload delivered, of offered, Gbit/s | 8.4; 40 | 8.53 of 8.6 | **37.0** of 40.2 |
| flow resets, failed payments, streams with lost bytes | 0 | 0 | 0 |
| streams that completed after the 10 s drain (invariant 2) | 0 | **405** | **10** |
| the other invariants | hold | hold | hold |
| longest stall; shops over the limit | 3 s | **3.8 s**; 12 | **38 s**; 25 |
| the same for payments and voice on fiber | 0.3 s | **0.42 s**; 37 | **2.5 s**; 410 |
| added voice round trip at p99, worst shop | 30 ms | **149 ms** | **174 ms** |
| the same, all shops pooled | | 63 ms | 100 ms |
| the control stream: worst shop; pooled | | 238; 38 ms | 573; 84 ms |
| voice's time in a shop, a hub, a connector at p99 | | 7, 6, 10 ms | 8, 7, 12 ms |
| voice delivered, worst shop | 99% | **97.7%** | **96.0%** |
| policy acknowledged by every shop | 2 s | 1.6 s | **2.5 s** |
| cores of all hubs; all connectors | | 20; 48 | 54; 99 |
| peak MB of a shop, a hub, a connector | | 24, 46, 137 | 37, 60, 155 |
| harness lateness at p99 | 2 ms | **11 ms** | **27 ms** |
| one way between machines at p99 | | 16 ms | 30 ms |

The delay between machines exceeded the 8 ms of jitter that the gateways then tolerated between hub and connector. That is the probable cause of the
late streams, the missing payload and the stalls of a few seconds. The cause of the 38 s stall is unknown.

`failover-storm`, with 1,050 shops on 26 machines, kept all invariants and reset no flow. Its longest stall was 2.5 s, and 139 ms for payments
and voice. It missed the voice delay (106 ms; control stream 125), the goodput (53% in the worst shop) and the hubs' balance (1.25, limit 1.15),
with the harness 12 ms late. It also runs on one machine with [hosted shops](../docs/internals/lab.md#hosted-shops).

### Throughput against hub count

`fleet-wide` with shops in proportion to hubs, over 20 s without faults.

| hubs | shops | machines | offered, Gbit/s | delivered | per hub | per hub core | one way between machines at p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | 1,050 | 60 | 10.1 | 10.0 | 0.67 | 0.82 | 17 ms |
| 30 | 2,100 | 120 | 20.1 | 19.8 | 0.66 | 0.75 | 19 ms |
| 60 | 4,200 | 220 | 40.2 | 37.3 | 0.62 | 0.65 | 26 ms |

Hubs used half of their two workers, so these are not capacities. [performance.md](../docs/sizing.md) has those.

## A fourth attempt, without the starvation by jitter

The starvation at 12 ms of jitter had three causes, which are [fixed](overload.md#delay-that-the-traffic-did-not-cause). The runs at full size that should have shown the effect gave no result.

**Small runs, on a build from before the last changes.** 3 hubs on unselected machines with 8 cores, 40 s, with the hub crash and the site failure. Both are void, and kept all invariants.

| | an eighth of `fleet-thin` | a twentieth of `fleet-wide` |
| --- | --- | --- |
| payload, Gbit/s; its limit | 1.070; 1.05 | 2.006; 2.0 |
| longest stall; of payments and voice on fiber | 3.8 s in 2 shops over 3 s; 0.22 s | 2.3 s; 0.28 s |
| voice pooled; control stream pooled; worst shop above its own | 41; 22; 49 ms | 38; 20; 68 ms |
| harness lateness at p99 | 7.8 ms | 7.3 ms |

- Three of the 15 machines lost 1.5 to 2.3 cores to their hosts. A probe of 4 s, which alternates work and sleep on every core, ranked two of them worst.
- The shop with the 3.8 s stall was on one of those. Its fiber yielded to the delay spikes and fell from 6 to about 3 Mbit/s, so video took fiber and LTE, and bulk arrived in bursts over the satellite.
- Hubs had a bulk limit in 0 to 8% of their legs' intervals, and never one for video.

**The full `fleet-thin` was lost.** 230 machines were held for 16 minutes, 6 of them idle by accident, and that used nearly all the machine time there was. The run on 138 of them did not end within 270 s.
Two machines had exited with a TCP reset from machine 0, and the others were still waiting. Those two had gateway logs, so the run itself had started. The probable place is the second `Cluster::connect`, for the records:
137 machines connect at once to a listener that is polled every 20 ms, and machine 0 then waits 300 s for the missing ones. An overflow of the listen backlog would fit, and was not checked. The machines were released
without their logs. A follower should repeat a connection that is reset; that is not built.

**The smaller runs after it** are in `docs/sizing.md` at 68382b9. In the quarter of `fleet-thin`, the four shops that the report names as worst, for voice, stalls and late bytes, were all on one machine.
The datagram at 154 ms reached a shop whose machine lost 1.4 cores to its host; a pause [inside the write](write-deadline.md) would explain it, but that was not traced.
`failover-storm` ran to its end, but its records were not collected, and `fleet-wide` on 6 and 10 hubs never started: the script gave all runs one port, and idle machines joined the wrong one.

So the final code has no `fleet-thin`, `fleet-wide` or `failover-storm` at full size on several machines, and no series of hub counts. The 38 s stall remains untraced.

## The last runs of 4,200 shops

`fleet-thin` ran at 26babe5 and `fleet-wide` at 60a2c36, with a controller that was reverted afterwards. All are void. [recorded-noise.md](recorded-noise.md#all-runs-at-full-size) lists the runs before them.

Each column is one run. Each hub and each connector had a virtual machine with shared AMD EPYC cores and a user-space
network. The machines were not selected, and their speeds differ by up to a factor of two. Shop machines had
[hosted shops](../docs/internals/lab.md#hosted-shops), with one shop process per machine on average. The warm-up was 15 s
instead of the files' 60. Each run has 120 s of traffic, in which it kills the busiest hub, restarts it, pushes a
policy, and kills a third of the hubs. Misses are bold.

| | limit | `fleet-thin` | `fleet-thin`, seed 7 | `fleet-wide` |
| --- | --- | --- | --- | --- |
| hubs; connectors; shop machines | | 24; 24; 42 | 24; 24; 42 | 90; 60; 42 |
| cores of each | | 8; 8; 4 | 8; 8; 4 | 4 (one has 8); 5; 8 |
| workers of a hub; of a connector | | 2; 3 | 2; 3 | 2; 2 |
| flow resets; streams with lost bytes | 0 | 0; 0 | 0; 0 | 0; 0 |
| streams that completed only after the 10 s drain ([invariant](../docs/internals/checks.md#invariants) 2) | 0 | **170** | 0 | **862** |
| the other six invariants | hold | hold | hold | hold |
| shops with a failed payment | 0 | 0 | 0 | **5** |
| payload, Gbit/s | 8.4; 40 | 8.52 | 8.56 | **31.3** |
| longest stall; shops over the limit | 3 s | **4.8 s**; 19 | **4.6 s**; 7 | **118 s**; 584 |
| the same for payments and voice on fiber | 0.3 s | **1.63 s**; 152 | **1.26 s**; 87 | **41 s**; 830 |
| policy acknowledged by every shop | 2 s | 1.36 s | 1.62 s | **3.03 s** |
| voice above its [control stream](../docs/internals/checks.md#sources-of-voice-delay): median shop; 99% of the shops | 30 ms | 14; **45 ms** | 13; **34 ms** | 33; **86 ms** |
| the same in the worst shop; the longest pause of its machine | | 61; 11 ms | 45; 827 ms | 111; 32 ms |
| added round trip at p99, pooled: voice; the control stream | | 90; 72 ms | 80; 62 ms | 135; 135 ms |
| added voice round trip at p99, worst shop | 30 ms | **177 ms** | **159 ms** | **218 ms** |
| voice delivered, worst shop; shops under the limit | 99% | **86.2%**; 121 | **93.5%**; 102 | **16.0%**; 915 |
| voice inside a shop; a hub; a connector at p99, ms | | 5; 7; 14 | 3; 7; 10 | 6; 21; 84 |
| harness lateness at p99 | 2 ms | **26 ms** | **23 ms** | **68 ms** |

The report traces only the worst flow of each check:

| miss | what the report and the logs show |
| --- | --- |
| stalls and lost voice in `fleet-thin` | In each worst flow, the shop's machine ran up to 0.3 to 0.8 s late, for seconds on end. The shop's rate on fiber fell to a tenth, and a camera waited. |
| stalls, lost voice and failed payments in `fleet-wide` | Every worst flow used one connector, whose machine paused for up to 0.2 s and got its packets 0.1 to 1.6 s late throughout. Shops did not leave it, and its rate limits [probably lapsed](slow-connectors.md). |
| payload of `fleet-wide` | Hubs and connectors had fewer cores than the [8 that the lab needs](../docs/internals/lab.md#running-the-fleet). The payload was short before the first fault, and fell further with the site. |
| voice above its control stream | The probes enter no gateway and no link's queue. Voice waits for paused workers, and for packets of 6 ms on a 2 Mbit/s link. The shares are not measured. |
| policy in `fleet-wide` | The push's six consecutive requests to etcd took 1.7 s on that network. |

Per 1,000 shops, hubs and connectors took 5.0 and 10.4 cores in `fleet-thin`, and 11.5 and 16.0 in `fleet-wide`.

### No regression since 418542e in the simulator

At 418542e, `fleet-thin` had stalled for 2.8 s. Both builds ran a reduced `fleet-thin` on six hubs, with its faults in 40 s, on seeds 1 to 6. Cells have the range of the longest video stall, in seconds.

| noise | shops | 418542e | 54828a8 |
| --- | --- | --- | --- |
| a recording of 16 machines, at twice its length | 38 | 1.1 to 1.4 | 0.8 to 1.3 |
| generated after the two worst flows: shops pause for 20 to 400 ms, and their packets are held for 15 to 120 ms | 13 | 1.4 to 2.3 | 1.3 to 2.5 |
| the same at 1.6 times its length | 13 | 3.8 to 9.8 | 2.9 to 4.3 |

So a shop that is paused most of the time, for up to 0.6 s at once or more, reproduces stalls of that length in both builds, and they are longer in the older one. The real machines paused for up to 0.84 s.
In the real timelines, the rate on each uplink was little above the call and its copy. That is not fixed. The runs' own recordings were not kept, and the two builds never shared real machines.

## A quarter of the fleet at 54828a8

[The manual](../docs/sizing.md#the-fleet) has both runs. They took 19 core-hours, and the full size did not fit the remaining machine time. Hubs had 6 cores instead of 8 for that reason.

| miss | cause |
| --- | --- |
| harness 19 ms late | One way between machines took 26 ms at p99. |
| voice 121 ms in the worst shop | The control stream had 92 and 104 ms in its worst shop. Both worst calls used hub 3 after the site failure; its packets were held for 26 to 133 ms. |
| voice 46 and 48 ms above its control stream | Voice spent 14 to 15 ms in a hub at p99, twice per round trip, against 7 ms on hubs of 8 cores. The smaller machines are the suspect; no run compared them. |
