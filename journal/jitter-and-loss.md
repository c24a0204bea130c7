# Load on links with heavy jitter or random loss

Superseded by `controller-state-machine.md`.

Figures are simulated, on the link of `docs/internals/sweeps.md`: 20 Mbit/s and 60 ms, unless a row says otherwise. "Voice" is the p99 added round trip.

## Jitter of 20 ms: not recovered

The sweep's load had fallen from 86% to 39 to 50%. Both figures were single seeds. The first guess was caution's damped rise, but
caution stays at zero on this link. Each row undoes one change of `44c2488`, over twelve seeds:

| version | load, % | range | voice, ms |
| --- | --- | --- | --- |
| `5091071`, before the changes | 74 | 41 to 99.5 | 39.2 |
| `44c2488` | 61 | 40 to 93 | 38.6 |
| start-up growth of 60% per loop instead of 20% | 74 | 40 to 94 | 38.9 |
| no rules for thin senders | 68 | 42 to 95 | 38.8 |
| no limit on the lead of small packets; drains 5 ms shorter; the old step test; the old foreign test | 61 to 62 each | | 38.6 to 38.8 |
| all of these, and two smaller ones | 69 | 41 to 93 | 38.7 |

The slower start explains the mean, but the seeds differ by far more than the versions. It stays, because it halves the spike that a
session's first transfer gives a call (`noisy-hosts.md`).

The fault is older. A link that keeps packets in order turns jitter into a floor under the delay, and the floor rises with the packet
rate. In the plotted run it reached the target of 10 ms at 57% load, and the rate stayed there. The jitter allowance was at its limit of 9.2 ms.
A limit that is 4 ms higher recovers the load, and delays calls elsewhere:

| link | seeds | voice, ms | load, % |
| --- | --- | --- | --- |
| 20 ms of jitter | 6 | 38.7 to 40.0 | 60 to 87 |
| 30 ms of jitter | 6 | 56 to 57 | 3.5 to 5.0 |
| 10 ms of jitter at 100 Mbit/s, for 10 s | 6 | 19 to 19 | 51 to 51 |
| 15 ms of jitter at 5 Mbit/s | 6 | 38.5 to 41.5 | 98 to 98 |
| 10 ms of jitter at 5 Mbit/s | 3 | 30.5 to 32.2 | 99.6 to 99.4 |
| `starlink` | 3 | 28.4 to 35.0 | 85 to 89 |

**Choice:** no change. Starlink's 30 ms needs the limit. The second and third rows show that the limit is not the whole fault. The
allowance is twice the spread within a report, which probably understates the floor of a fast sender. A remedy needs a measure of the floor itself.

## Random loss: recovered

Goodput at 5% loss had fallen from 83.0% (`5091071`, twelve seeds) to 80.7% (six). Without the pause of growth at the known capacity it
is 82.4%, but voice rises from 9.8 to 15.8 ms, so the pause stays.

A trace showed a larger fault: the estimate of the random loss was near 2% for the whole run. Only a round under 80% of the peak rate could raise
it, and every other round could lower it. The remaining 3% counted as congestion, so the rate sank slowly and then overshot.

Each row is one change alone, except where it says "and". Cells are means of six seeds, or of eight in the last row.

| change | goodput at 5% loss | at 10% | voice delivered, 2 Mbit/s, 5 ms buffer, 5% loss |
| --- | --- | --- | --- |
| before | 80.7 | 71.8 | 91.9 |
| the peak rate decays in 60 s, not 20 | 82.8 | 73.8 | |
| test under 90% of the peak rate, not 80% | 84.1 | 75.9 | |
| the estimate may return to its value after the last test | 82.0 | 73.0 | |
| it may return to the loss of the last test round | 82.8 | 79.8 | 87.4 |
| that, and the test under 90% | 86.8 | 81.0 | 85.6 |
| the return to the test round's loss, only for 20 s after a queue has shown a deep buffer | 83.4 | 77.6 | 91.8 |

A shallow buffer drops packets at any rate, so a generous estimate costs voice there. With the test under 90%, a 5 ms buffer at 5 Mbit/s
with 6 ms of jitter and no random loss delivered 83% of the call instead of 95%.

**Choice:** the last row. Voice also falls, from 10.6 to 8.3 ms at 5% loss and from 12.6 to 8.8 ms at 10%. `reference-shop`, `stacked-queues`,
`reordering`, `herding`, `cross-traffic` and `real-lte` keep their figures on three seeds.
