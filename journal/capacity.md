# Capacity on given cores, and the cost of small packets

This continues [connector-cost.md](connector-cost.md). Unless stated, figures are from namespaces on otherwise idle guests with 32 virtual AMD EPYC cores
(family 25) and builds with 16 codegen units. Each series got another guest. They are slower than the one of the earlier entries: `68382b9`, whose kernel
receive time was not counted, delivered 78% of `hub-share` here, on one hub worker and three connector workers.

## Counting the kernel

On a veth pair, the kernel receives a packet in its sender's thread, so the lab's emulator paid for that. Three ways to move it to the measured cores,
one run each, with one hub worker and three connector workers that floated on four cores:

| method | result | verdict |
| --- | --- | --- |
| receive packet steering | `68382b9` delivered 38% of 350 shops | It sends an interrupt between cores for almost every packet, which is expensive in a guest, and which a network card would moderate |
| a NAPI thread per interface, moved to the next core every 4 ms (`6898a37`) | the threads took 0.85 cores at 240 shops | Reverted. It spread the load, but paid a context switch per poll |
| **NAPI in a timer interrupt every 250 µs** | about 0.55 cores at 220 shops, by difference between two series | Kept. The veth queue has 256 entries, so a late poll drops packets and makes some runs void |

With floating workers, 290 shops got 81% of their traffic while half a core was idle. The likely cause is that the hub's worker shared a core with its
interrupts. The benchmark now gives the hub, two connectors and the interrupts a core each, which I chose by arithmetic from the table below.

## Each change by itself

One binary turned one change off at a time, every 0.7 s, in all gateways. Cells are the connectors' cores: the median and range of four or five intervals of 0.5 s,
with the longest cycle and without the kernel's receive time.

| | 220 shops of the fleet's mix, three workers | 450 shops of `failover-storm`, three workers |
| --- | --- | --- |
| all changes | 1.38 (1.30 to 1.45) | 1.13 (1.11 to 1.23) |
| without A: no turn for input that leaves a session without work (`e3b5d7a`) | 1.54 (1.49 to 1.56) | 1.14 (1.10 to 1.22) |
| without B: merged signals (`7a07ee2`) | not run: every shop has a download | 1.17 (1.10 to 1.19) |
| without C: voice and reports in direct packets (`38b4f8a`) | 1.54 (1.52 to 1.62) | 1.33 (1.24 to 1.40) |
| without D: only the reports in direct packets (`38cffca`) | 1.50 (1.48 to 1.59) | 1.14 (1.08 to 1.19) |
| without E: streams collected for 160 ms instead of 80, in packets of 64 ms instead of 32 (`15fd537`) | 1.68 (1.62 to 1.75) | 1.33 (1.25 to 1.39) |
| without A to E | 1.76 (1.58 to 1.80) | 1.44 (1.43 to 1.45) |
| with a cycle of 3 ms instead of 1.5; not kept | 1.37 (1.34 to 1.44) | |
| with slow streams read half as often; not kept | 1.33 (1.23 to 1.41) | |

The order was fixed, and the first and the last row followed an interval without E, so they are too low: runs without switching took 1.41 and 1.53 in the fleet's
mix. **Only C and E are clearly outside the noise**, with about 15% each in `failover-storm`. A, B and D gain at most a few percent each. My guess that B would
matter was wrong: a signal arrives in the batch of the voice packet that carried its feedback, so its session is in the cache. The hub took 0.61 to 0.67
and 0.40 to 0.46 cores in all rows.

- **C** first delayed payments. QUIC finds a loss by the ACKs of later packets, which voice had supplied. In the simulated `lossy-links`, the payments' added
  delay exceeded its 45 ms on two of six runs of two builds. Voice now stays in QUIC while a payment has no receipt, and eight of eight seeds pass, with 25 to 43 ms.
  That gives back a part of the gain, which only the final result includes.
- **D** replaces fewer reports. Their interval is tied to the timeouts of repeats and probes, and [fewer of them](connector-cost.md#one-acknowledgement-stream) had cost voice.
- **E** delays one-way video by up to 80 ms more, at a connector that is 70% busy. The alternative there is to shed it sooner.
- **Huge pages** (`355da83`), in separate runs of the fleet's mix: 1.53 connector cores and 0.68 hub cores with whole huge pages purged, 1.41 and 0.64 with small purges,
  and 1.55 and 0.71 without huge pages. At 240 shops with the NAPI threads, 96% was delivered with them and 79% without. One run each, so the gain is between none and 9%.
  Purging whole pages kept all memory of a flood, and was reverted.
- **Pings of a leg** (`fbbb907`), in the protocol tests' virtual network: an idle leg carried 136 packets a second. It now carries 75 if only the hub depends on
  it, and 8 if no shop does. The hub keeps pinging for standby shops, because it must find a silent connector no later than the active hub. The slow interval is
  0.5 s and not 1 s, because a hub takes 0.75 s of silence after an ICMP error for an exit. With one hub, the benchmark has no such legs.
- **Fewer workers.** The lab gave `failover-storm` twelve connector workers, and now six. Legs to worker pairs without shops are still dialled.

## Where the time goes

One profile of 40 shops on one overloaded core of a busy machine, before D and E: the kernel's receive work was 22% of all samples. Of a connector's own time, receiving
took about 45%, the sessions' turns 22%, TCP sockets 13% and voice sockets 13%. A hub's was 45% building and sending packets, and 10% decryption. No function dominates.

Not tried: a wake-up of the hub's ring costs an interrupt to the own core, 3% of that profile. A loaded worker could suppress it by releasing its last record only before it blocks.

## Result

`418542e` against `68382b9`, alternately, with a core each for the hub, two connectors and the interrupts. Cells have the delivered percentage, voice in ms and
the busy cores. Over 100% means that a backlog of the warm-up was drained. A star marks a void run; the lab was only 0.6 ms late in those.

| shops | `68382b9`, three series | `418542e`, three series |
| --- | --- | --- |
| 200 | 100, 16, 2.79; 100, 16, 2.12; 100, 14, 2.26 | |
| 225 | 110, 28, 3.06; 100, 18, 2.44; 100, 18, 2.80 | |
| 250 | 72, 32, 3.09\*; 105, 30, 2.99\*; 100, 15, 2.79 | 108, 23, 3.00; 100, 21, 2.83; 101, 26, 3.17 |
| 275 | not run | 103, 31, 3.34\*; 105, 24, 3.20; 101, 28, 3.32 |
| 300 | not run | 111, 23, 3.12; 104, 23, 3.25; 99.3, 28, 3.46\* |
| 325 | not run | 98.7, 29, 3.38\*; 101, 29, 3.42; 93, 28, 3.50 |

The median rose from 225 to 300 shops with voice within 30 ms. At any delay the gain is **at most** 1.2 times, because two series of `68382b9` ended before they failed.
At 250 shops both take the same CPU time, and the old build had less voice delay in its one valid run. So the 20% of the switched runs does not show here. The two
priorities, the voice that stays in QUIC beside payments, and a shorter cycle on a cheaper worker may each take a part; I did not separate them. A connector's peak memory
rose from 112 to 129 MB at 175 shops to 182 to 209 at 250, and the hub's from 42 to 97, with its larger rings.

- **520 shops are missed.** A shop costs about 6 millicores in a connector, 2.7 in the hub and 1.8 in interrupts; the target allows 7.7 in all.
- **1,050 calls on three cores are missed.** 550 took 2.07 cores, where `68382b9` took 2.18 for 450. With 700 the run did not drain; the hub shares its core with all interrupts there.
- **Twice the best peer is not shown.** wireguard-go carried 60 shops on two cores and failed at 80. Shaped MPTCP carried 50 on 1.08 busy cores, and at 80 the lab was 0.6 s late. gotatun ran only
  with the NAPI threads, where it delivered 45% of 130 shops and used two of its four cores.

## With time slices

`39fac53` against `68382b9`, alternately, with release builds. Cells are as above. The host withheld 53 s of CPU time during the second round of `39fac53` and the peers.

| shops | `68382b9` | `39fac53` |
| --- | --- | --- |
| 225 | 100, 21, 2.95; 100, 18, 2.93; 100, 15, 2.49 | |
| 265 | 85, 32, 3.15\*; 73, 31, 3.09\*; 100, 15, 2.80 | 110, 15, 3.44\*; 64, 24, 3.24\*; 108, 15, 3.17 |
| 305 | third series: 98, 37, 3.33\* | 99.8, 15, 3.42; not run; 98.7, 14, 3.13 |
| 345 | | first series: 74, 17, 3.51\* |

Voice now stays near 15 ms beyond the capacity. On one core, shaped MPTCP carried 52 shops in all three series, two of them void, and wireguard-go 40. gotatun gave no result.
The two-core runs above had understated both peers per core.

## The final code

`54828a8` against `68382b9`, in the same way. The series of `54828a8` started at 265 shops.

| shops | `68382b9` | `54828a8` |
| --- | --- | --- |
| 265 | 100, 15, 2.69; 107, 22, 3.14; 100, 15, 2.87 | 107, 12, 2.91; 109, 13, 3.29\*; 105, 13, 3.13 |
| 305 | 100, 17, 3.12; 87, 27, 3.19\*; 87, 41, 3.41\* | 77, 13, 3.30\*; 94, 14, 3.40; 93, 15, 3.45 |
| 345 | first series: 73, 25, 3.27\* | |

**This series shows no gain in capacity**, where the two earlier ones showed 18 and 33%. The savings on small packets about pay for the priorities.
