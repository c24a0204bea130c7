# The CPU cost of the lab

All figures are from namespaces on one idle machine with 32 virtual AMD EPYC cores, from one run each of 2 to 3 s, in
cores by `/proc/PID/schedstat`. Runs of one binary differ by about 3% in total. Only the first row of the changes was built with link-time optimization. "Two fifths" is `hub-share` with 140 shops and
two workers per hub and connector.

## Problem

`failover-storm` needed about 35 cores and was void, and `hub-share` delivered 0.7 of 3.35 Gbit/s. Generators and emulator took
11.3 cores of the former and 9.4 of two fifths of the latter. The goal was a third of that.

## Roofline

| quantity | measured |
| --- | --- |
| a dependent load from 4 MB; 64 MB; one line in each of 65,536 pages | 46 ns; 184 ns; 269 ns |
| one sleep with its timer wake-up, on an idle core | 33 us of CPU time |
| first touch of memory that the host has not backed | up to 5 ms per 2 MB |

The profiles are flat. Half of a generator's time, and half of the emulator's, is the *receiving* host's kernel: a veth pair
runs the shop's nftables rules, routing, socket lookup and wake-up in the sender's system call. Every shop has its own copy of
all those structures, and 50 shops evict them from a core's cache before the next packet. A packet to or from a shop therefore
costs 25 to 30 us, which is about 100 cache misses. Our own code is a fifth of that, and payload generation 2 to 4%.

Only batching per shop would amortize those misses, and a call's packets are 20 ms apart where 2 ms of lateness are allowed.
Packet rings or AF_XDP would replace system calls that take 4 to 12%, and not the receiving kernel, so they were not built.
**A third was not reached.** The larger gains were in what the lab's scheduling cost the shops.

## Changes

| change | scenario | generators | emulator | shops | all processes |
| --- | --- | --- | --- | --- | --- |
| before | two fifths | 4.99 | 4.45 | 15.1 | 28.4 |
| pin each shop with its generator and shard; one tick per core | | 3.08 | 4.06 | 9.3 | 20.3 |
| shards beside the hubs take the up direction; GSO batches cross the data centre whole; dense interface indices | | 3.12 | 3.73 | 9.4 | 20.4 |
| `accept_local`, which removes the route lookup of each packet's source | | 3.03 | 3.73 | 9.4 | 20.2 |
| before the next row | 640 shops of `failover-storm` | 4.44 | 4.37 | 14.2, saturated | 30.7 |
| no address randomization for shops | | 4.32 | 4.55 | 11.7 | 27.8 |

- Without randomization all shops have the same code addresses, and share a core's branch predictor. One iteration of a shop fell
  from 125 to 74 us.
- Pinning alone left `failover-storm` saturated, with generators and emulator at 10.7 instead of 11.3 cores, for 1,050 shops do
  not fit a core's cache either way. It cut the lateness from 7.0 to 2.4 ms in runs of 8 s.
- The lookup that `accept_local` removes had 7% of the emulator's samples there. On two fifths it is within the noise.
- Together with the gateways' own batching and more workers, `hub-share` went from 0.7 to 3.0 Gbit/s. Both scenarios are valid in
  full, and still fail for lack of cores (docs/internals/lab.md). In `failover-storm` the lab still takes 12.4 cores for 0.50 Gbit/s, where it took 11 to 13
  for about 0.35. A first full run at d3a20a6 was 1.07 ms late, with a stall of 6.1 s and two datagrams over 150 ms. Pinned shops were then
  given `SCHED_FIFO`, and normal threads were kept off their cores.

Ticks add delay: on `herding`, pinning cut 20.9 cores to 13.7 and raised the pooled voice p99 from 3.7 to 4.5 ms. Shops are
therefore pinned only above a load that would take about 80% of the machine. Smaller scenarios keep their timing.

## What failed

| attempt | result |
| --- | --- |
| A tick of 1 ms instead of 0.5 | 1.3 cores less with 640 shops, and twice the lateness. Not taken. |
| The same tick phase on all cores, on the grid of the shops' own timers | No gain. It would also synchronize a hub's input. |
| Reno instead of the kernel's default, BBR, whose pacing needs timers | No gain: pacing timers are under 0.1% of the samples. |
| Pinning a shop from its start | 1,050 shops started in 16 s instead of 6, with 64% of the machine idle. The likely cause is kernel locks that pass to threads on busy cores. Shops are pinned when all are ready. |
| A shortcut in the nftables rules for established connections | Not built. It would save under 0.2 cores. |

Two measurements misled. `/proc/stat` and `perf -F 500` alias with the 0.5 ms tick, and showed cores between 15 and 94% busy
whose load was equal. A sampler with real-time priority on a shop's core stalled its 52 shops for seconds.

## The swapped pair of datagrams

One saturated run had delivered datagram 856 of a call after 857, at the connector. It did not recur. **The kernel can cause
it after the gateway's write**, and no other suspect can; that it did so in that run is an inference.

| suspect | finding |
| --- | --- |
| The checker | No. It keeps each receiver's order of reading, whatever the timestamps say. |
| The emulator | It could swap packets that were microseconds apart, because each timestamp was converted with two new clock readings. That is fixed, but it cannot be the cause: the gateways number their datagrams. |
| A call that moves to another connector | Pauses of 1.0 to 1.6 s gave no swap in the simulator, in 11 runs. |
| The kernel's per-core receive queue | Yes, if a send returns with its packet still queued and the sender then changes cores. A first test, beside saturating TCP, saw no swap in 149,000 datagrams, because it never exhausted the softirq budget. |

The second test used two plain UDP sockets and a veth pair, with no gateway. A routing loop kept about 800 packets in one core's
queue, and a real-time thread woke on that core every 0.2 ms, as the lab's pinned threads do. With 480 packets and without that thread, nothing was swapped.

| sender between two datagrams | pairs swapped |
| --- | --- |
| changes cores, with no load | 0 of 60 |
| stays on the loaded core | 0 of 59 |
| leaves the loaded core | 60 of 60 |

Binding every worker to one core would prevent it, and would keep workers on busy cores beside idle ones. It needs an overloaded
kernel and a virtual interface, so docs/promises.md states it as a boundary. A violation names both receivers, which tells it from a
move between connectors.
