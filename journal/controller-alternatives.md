# Controller alternatives: rules, estimators and coupling

## Problem

With explicit feedback chosen (`congestion-signals.md`), three decisions remain: the rule that turns a signal into a
rate, the estimator that separates queue from base delay, and whether a shop's paths share one fairness term.

The alternatives are in commit `f045a35`, and the method is that of `congestion-signals.md`. The case sets are
`controller`, `estimator` and `coupling`. Figures are simulated means of three seeds unless labelled otherwise. Each
alternative replaces one part and keeps the rest, so a difference is that part's own gain.

## Rules

- **Rate with a queue correction** (`main`): an estimate of the share, corrected by the queue's distance from the target.
- **Window** (`rule=window,boost=0`), the starting design: `window = delivery_rate x (base_rtt + feedback_interval +
  target)`, paced over the present round trip. The target includes the coupling term.
- **Window with boost** (`rule=window,wait=4`): after four loops with an empty queue, its increase doubles in each loop,
  up to 20%. The best of nine settings.
- **Maximum filter** (`rule=max-filter`), BBR's model: the greatest delivery rate of ten loops, probed at 1.25 and 0.75,
  with a window of twice the bandwidth-delay product.
- **Maximum filter, tuned** (`probe=0.1,window=1.1,loops=4`): the best of five settings.

Each cell is the voice p99 added delay in ms / goodput in percent.

| case | main | window | window with boost | maximum filter | maximum filter, tuned |
| --- | --- | --- | --- | --- | --- |
| 2 Mbit/s, 20 ms | 14.0 / 89.8 | 14.7 / 89.8 | 14.7 / 89.8 | 21.5 / 88.7 | 11.8 / 88.6 |
| 20 Mbit/s, 60 ms | 2.6 / 92.9 | 3.2 / 92.9 | 3.2 / 92.9 | 23.1 / 91.9 | 6.7 / 90.8 |
| 100 Mbit/s, 20 ms | 1.8 / 93.7 | 2.2 / 93.7 | 2.3 / 93.7 | 8.1 / 92.6 | 2.6 / 91.6 |
| 10 Mbit/s, 600 ms (link queue p99) | 25.6 / 93.1 | 33.8 / 93.1 | 34.8 / 93.1 | 152 / 91.3 | 45.0 / 90.8 |
| jitter 5 ms | 15.1 / 92.8 | 15.3 / 92.9 | 15.6 / 92.8 | 52.9 / 92.8 | 21.0 / 92.5 |
| loss 1% | 3.9 / 91.6 | 3.7 / 91.6 | 3.8 / 91.6 | 33.4 / 91.4 | 7.7 / 90.0 |
| buffer 5 ms | 2.5 / 92.9 | 2.8 / 93.0 | 2.6 / 93.0 | 5.4 / 90.0 | 5.2 / 91.5 |
| 20, 8, 20, 4 Mbit/s (settled) | 5.8 / 91.6 | 6.2 / 87.4 | 6.2 / 91.4 | 62.0 / 85.7 | 16.6 / 75.7 |
| wandering rate | 17.2 / 92.0 | 15.7 / 92.0 | 15.7 / 92.0 | 88.0 / 91.4 | 29.3 / 89.5 |
| `home3`, first 60 s | 39.8 / 36.8 | 59.8 / 57.2 | 60.4 / 68.4 | 87.1 / 92.5 | 77.8 / 74.4 |
| 20 shops, upstream cut to 30% (settled) | 11.0 / 88.1 | 12.5 / 87.8 | 11.1 / 88.2 | 115 / 86.2 | 70.1 / 83.8 |
| reference shop, three links | 1.9 / 93.5 | 2.1 / 93.5 | 2.1 / 93.5 | 7.7 / 91.9 | 2.7 / 91.2 |
| namespaces: 20 Mbit/s, 60 ms, one run | 5.1 / 92.9 | | 6.6 / 92.9 | | 10.0 / 91.1 |

The first namespace runs of both alternatives were void, because the harness was late.

- The window rule is nearly as good, and is the shorter one. `main` gains about 0.5 ms on steady links, 9 ms of queue at
  600 ms and 20 ms on `home3`. It loses 1.5 ms on a wandering rate, and on `home3` it pays with half the goodput.
- The boost gains 4 points of goodput after rate steps, and costs almost no delay.
- An earlier `main` lost to the window rule on the wandering rate, 25 against 17 ms. Its increase doubled from the first
  loop with an empty queue, before the first step's effect could be seen. It now waits one loop, among other changes.
- The maximum filter fails where the rate varies or is shared. A maximum is biased upward, and 20 shops that each keep
  their best sample claim more than the upstream has. A shorter filter trades that for a slow recovery (76% after steps).

**Choice:** `main`. The ranking puts voice first, and the window rule is further from 30 ms on the recorded link.

## Estimators

- **Tracked base** (`main`): the base RTT is an all-time minimum that rises only after a lasting step. Its split into
  directions follows clock drift.
- **One-way minimum** (`estimator=one-way`), as in LEDBAT: each direction's delay above its minimum over 10 or 30 s.
- **RTT minimum** (`estimator=rtt`), as in Vegas and Copa: the round trip above its minimum over 10 s.

| case | tracked base | one-way, 10 s | one-way, 30 s | RTT, 10 s |
| --- | --- | --- | --- | --- |
| 2 Mbit/s, 20 ms | 14.0 / 89.8 | 15.8 / 89.8 | 14.0 / 89.8 | 15.1 / 89.8 |
| jitter 5 ms | 15.1 / 92.8 | 15.2 / 92.9 | 14.2 / 92.9 | 13.9 / 92.3 |
| base RTT 60, 400, 60 ms (link queue p99, settled) | 29.3 / 91.1 | 27.1 / 90.7 | 14.1 / 90.8 | 29.7 / 90.5 |
| base RTT ramp | 15.2 / 82.0 | 30.4 / 84.7 | 18.3 / 81.9 | 58.7 / 78.6 |
| clock drift, 200 ppm | 16.7 / 90.2 | 18.7 / 90.3 | 14.6 / 40.9 | 13.5 / 76.0 |
| congested return path (link queue p99) | 12.7 / 93.5 | 15.2 / 93.6 | 13.1 / 93.5 | 13.6 / 47.6 |
| both directions full | 4.8 / 92.7 | 5.0 / 92.7 | 4.9 / 92.7 | 3.1 / 92.7 |
| 20 shops fill an upstream for 90 s | 9.1 / 87.2 | 9.7 / 87.1 | 9.3 / 87.1 | 9.7 / 87.2 |
| namespaces: congested return path, one run | 12.5 / 93.6 | | | 13.3 / 55.3 |

- The RTT cannot tell which direction is congested, so a foreign download halves the upload. It wins 1.7 ms when the
  shop itself fills both directions, as the two then share one budget.
- A windowed minimum has no good length. At 30 s, drift adds 6 ms of false queue and goodput falls to 41%. At 10 s it is
  close to `main`, but for 15 ms on the ramp.
- The windows depend on all shops draining together. Before drains were synchronized, the last simulated case gave 37 ms
  at 10 s and 79 ms at 5 s, against 8.9 ms for the tracked base (one seed): the base crept up under the shared queue.
- The tracked base has the longest queue after the RTT steps, 29 ms against 14 ms for the 30 s window.

Two corrections within the estimator, each removed by itself (one seed):

| link | both | no jitter allowance | no serialization time |
| --- | --- | --- | --- |
| 20 Mbit/s, 60 ms, jitter 2 ms | 7.0 / 92.9 | 6.1 / 92.9 | 7.0 / 93.0 |
| 50 Mbit/s, 40 ms, jitter 6 ms | 14.9 / 93.4 | 11.6 / 57.8 | 14.7 / 93.4 |
| 20 Mbit/s, 120 ms, jitter 10 ms | 22.9 / 87.6 | 19.0 / 23.3 | 21.8 / 72.1 |
| 1 Mbit/s, 20 ms | 24.5 / 87.5 | 24.5 / 87.5 | 21.4 / 86.7 |

The jitter allowance costs 1 to 4 ms here and gains up to 64 points of goodput. The serialization time gains little, even on
the slow link for which it was written.

**Choice:** the tracked base. It is the only one with no failing case; the 10 s window is a close second.

## Coupled against independent subflows

A path's target includes `ALPHA / rate`. Coupled, that is the shop's total rate. Independent (`subflows=independent`), it
is the path's own. Three shops with one path and three with two share a 30 Mbit/s upstream. Each cell is Jain's index /
the least rate of a one-path shop / that of a two-path shop, in kbit/s.

| case | coupled | independent |
| --- | --- | --- |
| `shared-bottleneck` | 1.00 / 4,528 / 4,332 | 0.91 / 3,036 / 5,830 |
| the same, with a call in each shop | 0.96 / 3,832 / 4,186 | 0.79 / 2,003 / 5,407 |
| the second path is a private 20 Mbit/s link | 0.81 / 6,821 / 19,079 | 0.70 / 4,581 / 23,234 |
| namespaces: `shared-bottleneck`, one run after a void one | 0.99 / 4,508 / 3,955 | 0.92 / 3,006 / 5,759 |

Independent subflows take twice the share. Coupled shops that have another link leave the congested upstream to those
that do not, whose rate rises by half. On `equal-shares`, with one path each, both reach an index of 1.00.

The first comparison showed no gain: 0.58 coupled and 0.42 independent. The fairness term is only 0.5 to 3 ms, and three
defects outweighed it:

1. A shop above its fair share saw its rate fall while the queue stayed, and took the other shops for foreign traffic.
2. A fast sender read its own bursts as jitter, which raised its target by 3 to 5 ms and made it faster still.
3. A shop at the minimum rate never recovered, because its call alone used the whole allowance.

**Choice:** coupled. It costs one sum per signal.
