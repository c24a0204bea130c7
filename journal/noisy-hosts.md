# Noisy hosts and unsteady links

## Problem

With other load on the machine, four scenarios missed targets that they meet when it is idle. The suspicion was that the
estimator takes scheduling noise for jitter or queue. Traces of real processes on a busy machine showed four effects:

| effect | evidence | remedy |
| --- | --- | --- |
| A datagram waits for a core | A shop had 6.6 ms while its link's queue had 2.4. With more load, a call alone had 9 to 12 ms. | None in the controller. `cruise.md` removes the queue that adds to it. |
| Late timers lengthened the bursts | The link's queue rose to 5 to 12 ms. | The batch time of `batching.md`. |
| A stall lowers the estimate, and its regrowth overshoots | 20, then 15, then 25 Mbit/s, and 10 ms of queue | Growth pauses at the last known capacity. |
| Caution takes a stall's peak for queue | `real-lte` had 57 to 60% load instead of 68. | The first 2 ms of a peak do not count. |

The jitter estimate rose only briefly. Figures below are simulated means of three seeds; `cruise.md` describes the stalls.

The pause at the known capacity gains little by itself: 8.8 to 8.4 ms on the three-link shop with stalls, and nothing on the others.

`cross-traffic` missed because a shop holds half of the rate that it had at the instant when the foreign queue began. It now holds half
of its average over 64 loops. The slowest shop rose from 5,870 to 6,280 kbit/s, and in `traps/buffer-filling-cross-traffic` from 3,420 to 3,650.

## Caution

After a gap, a radio link delivers its backlog quickly. The estimate followed those samples up, and met the next gap at a rate
that the link does not sustain. Eleven changes were searched together on two parts of `home3` and on `starlink`, and then removed one
at a time. Each cell is voice p99 in ms / link load in percent, without stalls:

| rule | `home3`, 60 s | `home3`, 240 s |
| --- | --- | --- |
| before | 37.4 / 43.4 | 24.8 / 68.5 |
| all changes | 27.1 / 36.2 | 20.1 / 64.7 |
| but the estimate follows high samples fully | 41.8 / 50.2 | 28.1 / 73.3 |
| but the window keeps the jitter | 29.1 / 36.7 | 20.8 / 65.2 |
| but no fast regrowth to the usual rate | 28.1 / 36.7 | 20.1 / 64.9 |
| but the level decays in 200 s, not 80 | 28.1 / 36.6 | 19.4 / 63.5 |

The damped rise does nearly all of it, so the window's jitter term and the fast regrowth were dropped. Reports every 5 ms (44.7 / 51.0 in the
first column) and a level above 1 (35.8 / 40.0) only moved along the same curve. What remained was a choice of a point on it:

| ignored peak, window cut | 60 s, 20 stalls a second | 240 s, the same | 240 s, 100 longer stalls a second |
| --- | --- | --- | --- |
| before | 37.5 / 42.3 | 23.8 / 66.8 | 22.1 / 53.0 |
| 0 ms, 43% | 27.4 / 32.8 | 22.7 / 64.9 | 24.2 / 58.6 |
| 1 ms, 60% | 31.8 / 36.0 | 23.4 / 66.0 | 24.2 / 59.4 |
| 2 ms, 60% | 32.2 / 41.3 | 24.1 / 67.9 | 25.4 / 61.7 |
| 3 ms, 60% | 36.4 / 45.3 | 25.8 / 69.8 | 26.2 / 63.5 |

An ignored peak that shrinks as the level rises gained nothing. **Choice:** 2 ms and 55%. The first 60 s still miss 30 ms, at 33: the one
setting that meets it there leaves the whole trace under 65% load. The level's start at zero is not the cause, as it is near 1 after 10 s. That minute
has the trace's deepest gaps. The constants remain fitted to these traces. On the two uplink traces that the search did not use, voice fell from 60 to 56 ms (T-Mobile)
and from 72 to 63 ms (Verizon), at 1 and 8 points less load.

## Start-up

A 30 to 45 ms spike had been seen on a 3 Mbit/s LTE downlink about 10 s after the start. It did not return in three runs of 24 s, two of them with the old
binary. In one run of `tests/promises`, a single datagram at 9 s was 27 ms late, in the instant in which the harness was late too. The cause of the original is unknown.

Those runs did show a spike at the first transfer of every session, from growth of 60% per loop. Beside a call it is now 20%. The p99 of the first
10 s with both directions starting fell from 111 to 63 ms at 3 Mbit/s, and from 79 to 41 ms at 20 Mbit/s. Reaching 20 Mbit/s takes about 1 s longer on LTE.

## Faults that the changes exposed

| test | cause | change |
| --- | --- | --- |
| `traps/base-delay-behind-a-queue`: Jain index 0.906 on one seed | A drain of 4 ms did not empty the queue, so one shop's base stayed 1 ms too high. | Drains last 5 ms longer: the worst of 20 seeds is 0.969. |
| `field/jittery-satellite` ended with undelivered bytes | 100 ms of jitter exceeded the allowance of 20 ms. Only a bias in the rate samples had kept the sender off its minimum rate. | The allowance may reach 8% of the base RTT. A greedy sender gets 11% of that link, against 9% before. |
| A link that lets small packets bypass its queue had 33 ms of it | The least delay was always the call's, so only the window and caution limited the queue. | Small packets count only up to 8 ms ahead of large ones. |

**Not recovered:** with 20 ms of jitter, where a call alone misses 30 ms, the rate now climbs more slowly: 50% load in the first 30 s, against 86%.
With 5% random loss, goodput fell from 82.5 to 78.5%. `jitter-and-loss.md` has the causes, and the remedy for the second.
