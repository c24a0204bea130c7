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
  members waited 3 s for nothing. Both are fixed: recovery from the loss of all hubs fell from 4.7 s to under 1 s.

## Open

The second reduction of datagrams did not rescue `fleet-thin`: the delay between machines was 86 ms before and
78 ms after it. A site failure asks 1.25 Gbit/s of each surviving hub's machine, in and out. With 24 hubs the
payload arrives, but one shop's payments or voice still stalled for 18 s. The suspect is a saturated pair of
machines, on which voice is refused as too slow. The records were not kept, so a product fault is not excluded.

Simulating `fleet` itself on 8 cores took 22 GB, and a 45 s copy had not ended after 96 CPU-minutes. It was stopped.
