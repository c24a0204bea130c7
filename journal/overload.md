# A worker without CPU time must not delay voice

Figures are from namespaces on one machine with 32 virtual cores, with builds that lack link-time optimization and runs of
4 to 5 s. Each is one run unless it gives a range. The same binary carried 3.1 and 4.5 Gbit/s in consecutive runs, so
small differences mean nothing. [baseline.md](baseline.md) has the alternating runs of the sum of these changes.

## Problem

With a saturated connector, voice took 182 ms at two fifths of `hub-share`, and 11 to 212 ms beside a single flow. The queue
was the connector's socket buffer, which is first in, first out. The hub reported it to the shops, but 140 shops with paced
sources need over 100 ms to yield. A trace of the single flow also showed its rate swinging between 0.3 and 8 Gbit/s,
ten times a second.

## Options

| option | verdict |
| --- | --- |
| A second socket for urgent packets, selected by a header bit and a `SO_REUSEPORT` program | Not built. GRO steers a batch by its first packet, and the least delay in a report would hide the other queue |
| Drop large packets before decryption | Not built. A large packet can hold voice and payments too |
| Empty the socket, handle voice and payments, and queue the rest in the process | Chosen. Reception and outer decryption are about a quarter of a connector's work |

## Steps

| change | own effect |
| --- | --- |
| The backlog, and a reported arrival time that includes the onward delay | Two fifths of `hub-share`: voice from 178 to 28 ms. The single flow still swung, and carried 2.5 to 4.0 Gbit/s |
| The signal is a quarter of the backlog's predicted delay, instead of its oldest packet's wait | Single flow: 4.0 to 4.9 Gbit/s, voice 5.0 to 5.7 ms |
| An iteration reads 1.5 MB instead of 256 KB, takes 4,096 epoll events instead of 256, and reads datagram sockets for 1 ms instead of 0.3 | One saturated hub worker under 32 uploads: from 37 to 15 ms. 640 shops of `failover-storm` on three connector workers: from 243 ms and 87% of the voice to 48 ms and 100% |
| The signal is capped at 60 ms | Not measured alone. On several machines, shops had refused 96% of their voice because a connector reported 880 ms |

The arrival time matters because the controller's estimate follows the delivery rate. Measured at the hub, that rate is the
sender's own, so each reduction fed the next. The gain matters because the signal takes two feedback intervals, and the
controller assumes one.

## Beyond the signal's range

With 10,000 shops on undersized connectors, on several machines, voice was protected but cameras received nothing for up to
40 s while their shops sent at the link's full rate. A capped delay does not respond to the sender, so the controller took it
for a foreign queue. The stall timer then restarted the subflows, which discarded what the backlog held. Reports now carry an
overload flag, which lowers the rate and stops that timer. That run was not repeated with the flag.

The local case is 340 shops of `failover-storm` on one connector worker, which 240 saturate. They offer 188 Mbit/s; more is catching up.

| version | payload, Mbit/s | longest stall, s | of payments and voice, ms | voice, ms |
| --- | --- | --- | --- | --- |
| before (two runs) | 175, 185 | 3.3, 1.0 | 1,248, 618 | 33, 31 |
| the overload flag | 199 | 2.3 | 1,138 | 37 |
| and 3 ms instead of 0.4 for writes to applications (two runs; rejected) | 129, 133 | 1.9, 1.4 | 69, 66 | 59, 57 |
| and instead a queue of turns for payments alone (two runs) | 163, 209 | 1.6, 1.7 | 61, 37 | 40, 33 |

The flag's own gain is within the noise here. Payments had waited behind the writes of a thousand cameras. That wait also
merges a camera's frames into one write, which is why serving every stream at once cost a third of the throughput.

A review found two faults in the flag: reports can be 2 ms apart, so the cuts compounded, and they also lowered the limit of
voice. There is now one cut in 80 ms, and voice keeps its rate. At 55% of `hub-share`, with one hub worker, builds without and with
the flag both carried all 1.85 Gbit/s, on 0.79 to 0.85 hub cores, with 18 to 29 ms of voice delay (two alternating runs each).

## Wrong guesses

- **Only the socket needs emptying.** The larger read alone made the 640 shops worse: 50% of the voice, and 97 instead of
  339 Mbit/s. Iterations grew longer, each still took 256 events, and the sockets of calls waited in epoll's queue.
- **The connector is the limit.** At 55% of `hub-share`, voice stayed at 122 ms although the connector's socket was empty and
  its iterations took under 8 ms. The queue was at the hub. With two hub workers, the same saturated connectors gave 25 ms.

## Left

A hub has no backlog, because forwarding is all its work. It relies on larger batches and on the senders' reaction.
Where voice and feedback alone fill a connector's core, nothing is left to postpone.

That left the hub, and it did collapse. The next section replaces this conclusion.

# Explicit rate limits

## Problem

`hub-share` on one hub worker, with the lab out of the way ([hosted-shops.md](hosted-shops.md)), carried 1.17 of 3.35 Gbit/s. Voice
waited 88 ms in the hub at p99 and 1.2 ms in the harness, and 2.6 GB went over LTE and 0.45 GB over satellite. The data centre's queue
reached each sender as a queue on one path. The sender then tried its other paths, whose larger delay budgets won the competition for
the same core, and whose small packets cost more per byte.

## Options

| option | verdict |
| --- | --- |
| A backlog in the hub, as in the connector | Not built. Receiving is about half of a hub's work, so it cannot get ahead of its socket |
| Flag the path signal as "not this path" | Not built. It stops the spill, but the queue still sits at the senders' budgets, which reach 100 ms without a call |
| Limit what the gateway reads from applications | Not built. It needs no scheduler change, but bytes already buffered keep flowing |
| The bottleneck computes one rate per session, as in RCP | Chosen. The path controllers see an application-limited sender and need no change |

The limit is a ceiling: the inner controller still makes every increase. Each end of a leg limits what it sends into that leg, from the
largest of its own input delay, the far worker's and the leg's queue. One controller thus covers all three bottlenecks, and the only message
to a shop rides on a packet that leaves anyway.

## Steps

Simulated, `scenarios/overload/`. Cells are the worst shop's voice in ms, then the payload in Mbit/s at 2x and 4x. The offered load of the
hub and the connector rose with their measured capacity between rows, and the first row charges the connector 5 ns per byte instead of 3.

| change | hub | connector | leg |
| --- | --- | --- | --- |
| before | 83; 334, 391 | 145; 371, 385 | 144; 143, 124 |
| limits with a PI controller, one path per limited class (delays from the controller's log) | queue settles at 3 ms | 3 ms | 100 ms at the onset, then swings from 0 to 28 ms |
| drop bulk above 10 ms of leg queue; wait 8 updates before fast growth | 24; 354, 317 | 46; 559, 566 | 20; 157, 157 |
| one backlog turn per instant; limited sessions send bursts of 4 ms | 20; 361, 348 | 26; 550, 579 | 21; 159, 159 |
| target of 4.5 ms instead of 4; growth in proportion to the unused rate | 23; 363, 359 | 24; 558, 574 | 21; 160, 160 |

The worst fiber shop's mean rate on LTE fell from 6 to 13 Mbit/s to about 0.035, which is its keepalives.

A fifth of `hub-share` on a fifth of a core has mostly video, and bulk is 5% of its load. With one gain for all cases, the controller needed
4 s to settle: 376 Mbit/s and 139 MB on LTE, against 365 Mbit/s, 319 MB and 95 ms without limits. Dividing the gain by the class's share gave
391 Mbit/s, 70 MB (the rural shops' own) and 22 ms.

## Wrong guesses

- **Limits alone protect voice.** They take a round trip to the shops, and 32 shops that start together filled a 100 ms buffer in 0.2 s. Only the
  gateway in front of the leg reacts fast enough.
- **A leg's latest delay sample is its queue.** On real machines, whose network adds a few ms of jitter, flagships' bulk was still draining 13 s after
  the traffic had stopped. The controller now takes the least sample of an interval, less the measured jitter. In the simulator, 6 ms of jitter then costs no payload.
- **The first runs on real sockets showed that the controller fails there**: voice waited 35 to 63 ms in a saturated worker. The worker had 0.95 cores,
  because the kernel suspends a saturated real-time thread for 50 ms each second. The lab now gives those workers reserved cores instead of that priority.
- **A flow that runs throughout shows recovery.** A paced source catches up, so it kept the leg full by itself. The scenarios' test flow starts when
  the overload ends, on a link that cannot fill the leg.

## Moving shops

A hub's answer names the bottleneck per connector. Shops leave after 2 to 20 s, and only for a gateway that has not been full for 60 s, so
a fleet that is full everywhere stays still. A connector owns its flows' sockets, so only new flows can move.

Hubs' workers do not follow the cores. Each worker has a port in the signed policy, and a count that changed with the hardware would send
shops to ports that no firewall admits. One port for all workers needs steering by key index, which was not built.

## Three faults of the limits

- **A limited stream's tail could stall.** A limited class used only its pinned path, but that path still left the last bytes of each flow to faster paths.
  A session test reproduces it. It is the probable cause of 34 `lost_bytes` in `hub-share` on one hub worker.
- **A low limit rose by only 13% a second** while the delay was between 2 ms and the target. A delay 2.5 ms under the target now counts as idle.
- **Dropping hid a full leg.** It emptied the queue every few intervals, so that no two in a row were over the target, and the limit began 0.8 s late.
  Bulk meanwhile spilled: 121 kbit/s on LTE over the run, and 38 once intervals with drops count as congested.

Rejected: starting a limit after one interval instead of two, and a target of 5.5 ms. Each added 2 to 3% of payload at a hub; the first would react to every stall, and the second added delay.

With real sockets and hosted shops on an idle machine, before these fixes and the new congestion controller, one run each: a hub carried 2.51 and 2.53 Gbit/s with voice at
36 ms, a connector 1.95 and 2.17 Gbit/s at 44 ms, and the leg 157 and 154 Mbit/s at 26 ms. No payment failed.

# Delay that the traffic did not cause

## Problem

With 12 ms or more of jitter on a leg, fiber starved while LTE and satellite stayed full. Three simulated `fleet-wide` shops offer 51.9 Mbit/s for 20 s.
Cells are the payload in Mbit/s, then the worst fiber shop's kbit/s on LTE. A payload above the offer is a backlog from the warm-up.

| step | 12 ms | 15 | 20 | 30 | 10 stalls of 8 ms per second |
| --- | --- | --- | --- | --- | --- |
| before | 46.2; 4,017 | 32.0; 14,083 | 28.2; 14,589 | 36.5; 41 | 55.3; 1,403 |
| causes 1 and 2 | 51.9; 74 | 51.9; 71 | 57.3; 2,339 | 57.5; 2,369 | 55.5; 1,447 |
| cause 3 | 51.9; 74 | 51.9; 71 | 51.9; 68 | 51.9; 49 | 51.9; 72 |

1. **The leg's delay was added to each uplink's queue signal.** That predates the rate limits, and made two controllers answer one queue. Fiber has the smallest
   budget, so it yielded first. The delay now only widens a connector's windows and timeouts.
2. **The limiter subtracted at most 9 ms of jitter**, a cap meant for timeouts. A sparse leg also reports every 25 ms, so one late report filled two intervals of 20 ms and
   started a limit. `queue_filter.rs` takes the lesser of two reports, less the jitter or the greatest recent fall.
3. **`hidden_queue.rs` took any later rise of the base RTT for a queue.** A shop that learned its leg's round trip ran at 1% of its fiber until the next drain, up to 4.5 s.

A worker under 32 Mbit/s now ignores its own delay, and one under 4 Mbit/s its legs' too. Before, two late wake-ups of an idle gateway limited every shop to 64 kbit/s.
A lasting step of a busy leg's delay still sheds load until it counts as foreign, because nothing else tells it from a queue.

## What that cost under real overload, and the repairs

Simulated; voice of the worst shop in ms, over two to four seeds.

| change | own effect |
| --- | --- |
| The noise estimate as first written | `overload-leg` from 29 to 60. Drops make a queue fall as fast as a stall, so the estimate fed itself |
| It does not rise within 0.2 s of a drop; nor under a binding limit | 39 to 50; 28 to 34 |
| The senders' packet interval is dithered by 25% | With a queue predictor on: 29 to 34 becomes 27 to 28, and a mode with 80% of the goodput disappears. Equal limits gave all sessions one period, so they stayed in phase |
| A leg's least delay counts twice under a limit | 28 to 34 becomes 26 to 31 |
| A hub whose wait grows drops bulk, and starts the limit after one interval | The onset's peak in `overload-hub` falls from about 90 to 45 |
| A hub leaves up to 10 ms of its socket wait out of the uplink's delay, and shops no longer add 22 ms to their target | Rural shops of `overload-hub` from 24 to 39 to 20 to 25. That margin had also applied to a full LTE link |
| A path that resumes after a limit does not spill until it meets a queue | With the new gains: LTE from about 37 to 16 kbit/s, satellite from 24 to 7 |
| An overload under 2 s does not close a hub to moving shops | `overload-move` had stopped at 8 of 32 shops, because those caught up on the new hub |

Rejected, and not kept in history because they were run-time switches of one experiment:

- **Predicting the leg's queue from its slope**, to drop earlier. Always on, it cost a fifth of the goodput, as did a threshold of 6 ms. At the onset only, it gained 1 to 2 ms.
- **Counting an overload for 2 s longer**, so that more shops move. It changed nothing: the guess that the first hub had recovered was wrong.

## Real sockets

`benchmarks/measure_overload.py`, on virtual machines with 32 shared AMD EPYC cores, whose control stream varied between 2 and over 1,000 ms from run to run.

- **Dropping at 10 ms of a hub's wait latched.** Turns with and without drops alternated at 9 ms, the limit hardly fell, and bulk stopped for 0.4 s at a time. The simulator had shown only the gain.
  The threshold is now 16 ms, and the gains assume 40 ms of feedback delay instead of 60.
- **Voice jumped by 120 to 190 ms a second after each overload.** The shops of one host thread lost their uplinks together. With mimalloc's purging off the jump is gone, so the lab
  turns it off in its own process.
- **A rising limit overshot LTE links** by about 85 ms, because a limited path's estimate is never tested. A queue now bounds it by the delivery rate. That was not measured alone.
- **Downloads got a thirtieth of the uploads' limit** at a full hub. Connectors took the hub's wait for a leg's queue, and shed twice.
- **A real hub has two states.** Its least wait is 0.1 ms, or 8 to 15 ms for about 0.3 s, during which it forwards up to a fifth less. Voice passes it twice, so these episodes set the p99.
  Whether the host or the hub's cache misses cause the loss is not known. "Try a triple weight for a worker's delay above 7 ms" gave 47 ms in one void run, cost the simulated hub 1% of its
  goodput, and is reverted. A target of 3.4 ms with higher gains took the simulated hub below 90% of its capacity. A signal from the hub's utilization was not tried.

The final nine runs are in [the manual](../docs/overload.md#real-sockets), and each misses a limit. Their build lacked the last changes to a connector's batching and to handshakes.
The three misses after the load are single spikes of 30 to 86 ms, 1.4 to 1.8 s after bulk had ended. They are not traced; the gateways still purge free pages, which is the first suspect.
`hub-share` on one hub worker carried its whole load on 0.83 and 0.93 cores, with voice at 33 and 52 ms.

A review by reading found a fault that is not fixed. After a hub's stall of over 100 ms, old packets count as having waited 0 ms and the next ones 10 ms, so a report's arrival time
can fall. The shop then computed one sample interval of 4,295 s, which reset its rate filters. A step back now counts as one interval of 25 ms.
