# Priority for CPU time

## The problem

At `68382b9`, voice had priority when it was sent, but waited behind bulk in the kernel's queue, in decryption and for the end of each turn of the loop.
A hub worker at twice its capacity added 37 to 39 ms, of which 15 to 16 ms were spent inside the hub in each direction. The rate limiter of
[overload](overload.md) acts 40 ms late, so it cannot keep those queues empty.

Real runs below are in namespaces on 32 virtual AMD EPYC cores of shared hosts. Those hosts differ: the same release carried 1.9 Gbit/s through a connector on one,
and 2.6 on another. Only figures of one table are comparable.

## Two designs

**A: bounded turns with an early flush** (`76a6d09`). It needs no change of the wire format. Sessions and streams with voice or payments run first, and their packets
leave before bulk is served. All input still shares one queue.

**B: a priority that is visible before decryption** (`762222b`, on top of A). One bit of the first byte selects one of two sockets, or rings.

| three alternating runs | A alone | A and B |
| --- | --- | --- |
| `hub-share`, one hub worker: voice in the worst shop | 52 to 74 ms | 15.6 to 17.9 ms |
| the same: inside the hub at p99 | 25 to 37 ms | 2.9 to 3.0 ms |
| the same: payload | 1.5 to 2.8 Gbit/s | 3.37 to 3.50 |
| a hub at 2 and 4 times its capacity: voice pooled; worst shop | 34 to 37; 39 to 41 ms | 15.1 to 15.6; 28 to 39 ms |

A gains nothing by itself on a hub, because the wait is in the shared queue. B needs A, or voice would wait for the end of the turn instead.

| part of B | options | choice |
| --- | --- | --- |
| steering | a second port; a mark for the ring's filter only; `SO_REUSEPORT` with a classic BPF program | The last. It needs no capability and no change of firewalls, and works on shops. |
| sequence numbers | one space per priority; one for both | One, with two replay windows. Feedback, liveness and loss then keep one definition, and version 2 reads the same feedback. A gap stays open until both queues have been read past it. |
| receive offload | switch it off; another DSCP; another hop limit | GRO would join an urgent packet to a batch of bulk. It compares hop limits, and carriers do not rewrite those to one value. |

B made these unnecessary: the edges' backlog of 16,384 packets, the hub's drop rule, the overload flag of reports with the controller's cuts, and the exception for
it in the stall timeout.

## Faults of the first version

- A gap that turned out to be loss lowered the cumulative packet count. The sender read that as 4 billion received packets, and saw no loss from then on.
  `one-direction-fails` found it. The count now never falls.
- A session with one voice datagram also sent all of its bulk in the urgent phase. That and the simulator's unbounded turns gave 168 ms in `overload-connector`; with both
  changed it gave 14 ms. They were not measured apart.
- Feedback was timed from the first packet that was read, and not from the oldest. A busy hub then looked silent, and shops copied calls onto LTE: 104 to
  148 kbit/s in most seeds of `overload-hub`, and 18 to 22 after the fix.
- A queue counted as empty up to a time that was read after the system call. A pause between the two made waiting packets count as lost. It was found by reading,
  after `paused-hosts` had shown a clean link as lossy in namespaces.
- In a real fleet, urgent packets alone exceeded some connectors, and their queue stood at 2.5 s while video flowed. Bulk now yields seven turns of eight to such a
  queue, and stale urgent packets are dropped. The second rule has only a unit test.

## What else was tried

| attempt | result | kept |
| --- | --- | --- |
| a receive budget of 0.5 ms | a simulated hub of 0.15 cores falls from 360 to 260 Mbit/s, because its batches shrink | no |
| 0.75 ms in place of 1.5, real, one run | 1.5 ms inside the hub instead of 2.2, but voice pooled is 16 ms instead of 14 | no |
| one batch of input per turn while streams or sessions wait (`76ee761`), one run | a connector falls from 2.0 and 1.7 Gbit/s to 1.2 and 1.3 | no |
| 2 ms for streams and 1 MB for sessions, one run | LTE falls from 270 to 7 kbit/s, and voice rises from 18 to 24 ms | a step toward it: 0.8 ms and 384 KiB |
| feedback in elastic packets, to save system calls | 324 and 341 Mbit/s with it, 324 and 339 without, simulated | no |
| bursts of 8 ms under a limit instead of 4 | 4 to 11% more through a simulated hub, and 3.5 ms more voice delay | no |
| a worker's wait counts half, in place of an allowance of 6 ms | a simulated connector's first phase rises from 493 to 545 Mbit/s | yes |
| 250 ms before a backlog spills onto LTE (`0e05f80`) | The guess was wrong: the bytes on LTE were copies of calls. It also delays large key frames. | no |
| a leg drops bulk from 7 ms of queue instead of 10 | voice falls from 26 to 33 ms to 24 to 25, and payload from 171 to 162 Mbit/s, simulated; from 5 ms, payload misses its limit | yes |
| the limiter integrates at most 20 ms of excess delay | a simulated connector's first phase rises from 536 to 550 Mbit/s to 579 to 583, on four seeds | yes |
| a larger weight of the leg's queue | no effect: the onset of the overload sets the 99th percentile | no |

## A shop with a CPU quota

Linux charges a control group's quota at a timer tick, or when the thread sleeps. A busy thread with 1 ms per 12.5 ms can run for 4 ms, and then stops for 50 ms. Reading
the thread's CPU clock makes the kernel charge it at once, so the loop does that every 0.2 ms. In one run each, downloads added 92 ms to a call at `68382b9`,
34 ms with A and B, and 27 ms with the reads. Goodput was 171, 184 and 156 Mbit/s.

A shop that uses its whole quota at once still stops for 11.5 ms of each period, and a round trip passes it twice. A receive budget of 0.2 ms alone gave 26 ms.

`ee48b9d` reads the quota, scales the budgets of an iteration by it, and sleeps after each until the quota has covered its work. Three seeds each, with the six
variants side by side on five cores each:

| 8% of a core | period | delay added to the call, ms | goodput, Mbit/s |
| --- | --- | --- | --- |
| no pacing | 12.5 ms | 24 to 27 | 146 to 172 |
| paced to 95% of the quota | 12.5 ms | 9.9 to 10.1 | 108 to 113 |
| **paced to the whole quota** | 12.5 ms | 10.3 to 11.3 | 117 to 119 |
| the same with twice the budgets | 12.5 ms | 12.3 to 15.2 | 123 to 143 |
| no pacing | 100 ms, the default of systemd and Kubernetes | 143 to 158 | 162 to 182 |
| paced to 95% | 100 ms | 7.0 to 7.5 | 103 to 114 |

Pacing costs a quarter to a third of the goodput, for more wake-ups and smaller batches. Delay ranks above it. Not tried: doing all bulk work at the *end* of each period,
which would keep the batches, but needs the phase of the kernel's timer.

## Time slices

With one urgent phase per iteration, a full connector still held a call for 6 ms, and a worker that was 70% busy slept for up to 1.5 ms with voice waiting. `1a96705` polls
for urgent input between the steps of an iteration, and during the sleep. One run each, with a connector at 2 and 4 times its capacity:

| slice; steps of the receive budget | inside the connector | worst shop with fiber | goodput, Gbit/s |
| --- | --- | --- | --- |
| none | 6.0 ms | 12.6 ms | 2.36; 2.55 |
| 0.6 ms; 2, but not during the sleep | 4.1 | 16.8 | 2.12; 2.27 |
| 0.5 ms; 2, and bursts of 1.6 ms instead of 4 | 2.1 | 7.7 | 2.28; 2.58 |
| 0.4 ms; 3 | 1.8 | 6.6 | 2.54; 2.51 |

The worst shops then all had only LTE. Simulated with an **unlimited** hub, they still had 21 to 24 ms, nearly all from the first 2 s of the load: `Startup` may overshoot by 25 ms
in each direction. Around a rate limit, that is now 6 ms (`af7998d`), which by itself lowered the simulated worst shop from 17 to 28 ms to 15 to 23. It cannot help before the first limit.

That commit also shortened the bursts beside a call by the path's jitter. With it and slices of 0.4 ms, `hub-share` met 15 ms in two of three runs (14.0, 14.1 and 22.6, against 18 to 27), but
the full hub carried 2.7 to 3.0 Gbit/s instead of 3.1 to 3.35. `49823b5` restored the bursts and chose 0.5 ms and two steps, on the guess that the bursts were the cost. **That guess looks wrong:** on
another guest, the final code still carried 2.7 to 3.0, with 21 to 24 ms, where `68382b9` carried 2.5 to 3.5 with 42 to 57 ms. The next section separates the two.

On the shop with a quota, the slices lowered the added delay from 27 to 33 ms to 21 to 23, in three alternating runs.

## Bursts under a limit

One binary switched each change by an environment variable. Cells are the worst shop's added voice delay in `hub-share` on one hub worker, and the payload. Each series had its own guest.

| series | variant | voice, ms | Gbit/s |
| --- | --- | --- | --- |
| 1: 9 s of traffic | as above | 60, 17, 24 | 2.20, 2.14, 2.31 |
| | J: bursts shortened by the jitter (`44239a9`) | 15.1, 13.8, 14.9 | 2.24, 2.55, 2.91 |
| | J, and slices of 1 ms on the hub | 16.1, 14.0, 15.4 | 2.21, 2.95, 2.71 |
| | no slices on the hub, without J | 21.7, 16.1, 17.8 | 2.78, 3.75, 3.65 |
| 2: the same; one round of three was valid | J, no slices on the hub | 19.3, 18.2 | 3.05, 3.33 |
| | also U: a limited shop sends no bursts | 14.8 | 2.92 |
| | also K: packets shrink less with the limit | 14.7 | 3.14 |
| | J and U, with rings of a quarter of the size | 18.9 | 1.97 |
| | J, U and K with slices | 12.2; 16.4 in the previous round | 3.23; 2.47 |
| 3: the file's 20 s | **J, U and K with slices** (`1b3e788`) | void, 12.3, 12.3 | void, 2.98, 2.84 |
| | no slices on the hub | 16.0, 17.8, 15.2 | 2.63, 2.63, 3.04 |
| | no slices, and a receive budget of 1 ms | 13.7, 14.3, 13.3 | 2.44, 2.46, 3.16 |

- **U** follows from the topology: a shop's burst reaches the hub one packet at a time, so it saved nothing and delayed the call by up to 4 ms.
- **K** has one run by itself, in which the hub received 8% fewer batches. That is within the noise.
- Series 1 suggested that slices cost a hub 25%, and series 3 shows no cost. The payload of equal runs differs by that much, so the cost is unknown. The slices
  stay in all roles, because only they leave a margin to 15 ms.
- In the simulator, J, U and K together lowered the worst shop of `overload-hub` to 11 ms and of `overload-connector` to 12, on three seeds.
- A profile of the full hub has no dominant function: 19% is encryption and decryption, 9% copies, and no other symbol exceeds 2%.

## What remains

[The manual](../docs/overload.md#real-sockets) has the figures of `54828a8`, except for the real leg (`60a2c36`) and the simulated table (`1b3e788` without the seven controller changes before it). Of nine runs each of `hub-share` and of the full hub,
one was void. The worst shops of `hub-share` had 12.4, 12.8, 12.8, 13.4, 14.2, 19.9, 20.9 and 22.7 ms; in two of the last three, one or two shops exceeded 15 ms.

- A full hub carries about 10% less of `hub-share` than `68382b9`, and 68 to 88% of its peak under overload. Two queues per socket and packets of one priority cost system calls; their shares are not measured.
- On a full hub, all calls together gain 11 ms, and the worst shop 19 to 28. Where a report named that shop, it had only LTE and satellite.
- On a full connector, most shops with fiber put over 100 kbit/s on LTE in two of three runs. The simulator does not show it, and the cause is not traced.
- The LAN side of a shop has one socket for real-time UDP of all classes, so a flood that exceeds the CPU [breaks promise 3](second-release-checks.md). It needs a socket per priority.
- `radio-jitter` had 27 to 28 ms on 22 idle cores, and 36 to 55 on 8 to 13, so those failures probably came from the machine.
- `single-flow` shows 32 to 51 ms if the gateways have real-time priority, and 5 ms without. The kernel suspends a saturated real-time thread for 50 ms.
