# Running the fleet on several machines

## Problem

The fleet needs about 400 cores of shops, so it spans machines. Only their own addresses are routed, and their
network is slow and uneven: 0.13 to 1 Gbit/s between two machines and 1 to 6 ms one way, where the scenarios
allow 2 ms between hub and connector. Figures and hardware are in docs/fleet.md.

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

## Open

- A connector's workers waited for a core half as long as they ran, on machines with over two idle cores. Pinning them gave no
  repeatable gain. One fast, lightly loaded connector machine received as late as the others, which points at the hubs' side.
- `fleet-wide` and the scaling table were not repeated.
