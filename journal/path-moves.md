# Path moves: greedy, hysteresis or proportional

## Problem

Voice, payments and real-time video are pinned to one path. When a shared upstream degrades, every shop sees the same
reason to move at the same time. If all move, they overload the other upstream and return together.

## Options

The alternatives are in commit `f045a35` (case set `moves`; the method is that of `congestion-signals.md`). All decide
about every 100 ms, and leave a failed path at once.

- **Greedy** (`moves=greedy`): take the path with the least delay.
- **Hysteresis** (`moves=hysteresis`): move when a gain of 8 ms plus 10% has lasted four decisions. A path that was left is
  held down for 1 s, doubling with each flap.
- **Proportional** (`main`): as hysteresis, but each decision moves with a probability equal to the relative gain.
- **Spread** (`spread=1`): proportional, and each hold-down is longer by a random 0 to 100%.
- **Damped** (`moves=damped,spare=0.015,spread=2`): 3% of the proportional probability, unless the gain is in the base RTT
  of a path not left before. No move while the delay falls, and no voice copies onto a path with 15 ms of queue.

## Results

In the first four cases, 40 shops with one call each have fiber (20 ms) and LTE (60 ms) on two shared upstreams. Figures
are simulated means of three seeds: voice p99 added in ms / delivered in percent / most reversals of a call / swing of
the fiber upstream's load in percent. The p99 is pooled, and in the overloads covers 20 to 40 s; the cut is at 5 s.

| case | greedy | hysteresis | proportional | spread | damped |
| --- | --- | --- | --- | --- | --- |
| cut to 40%, and bulk can yield | 22.7 / 99.8 / 0.7 / 13 | 22.1 / 99.8 / 1.0 / 12 | 21.0 / 99.8 / 1.0 / 11 | 22.1 / 99.8 / 0.7 / 12 | 36.6 / 99.5 / 1.0 / 14 |
| fiber gains 80 ms (settled) | 0.6 / 100 / 0 | 0.6 / 99.9 / 0 | 0.6 / 99.9 / 0 | 0.6 / 99.9 / 0 | 0.6 / 99.9 / 0.7 |
| 80 ms comes and goes every 2 s | 45.9 / 99.5 / 15 | 47.9 / 99.7 / 9.0 | 48.2 / 99.7 / 8.7 | 48.2 / 99.7 / 8.0 | 47.2 / 99.8 / 1.0 |
| neither upstream fits all calls | 142 / 88.4 / 3.3 / 127 | 142 / 88.2 / 11 / 68 | 143 / 88.9 / 11 / 67 | 144 / 88.1 / 11 / 74 | 129 / 94.7 / 3.3 / 35 |
| the same in namespaces, one run | 138 / 88.8 / 6 / 124 | 141 / 87.9 / 11 / 87 | 143 / 88.2 / 14 / 85 | | 131 / 94.5 / 2 / 48 |

| case | metric | greedy | hysteresis | proportional | spread | damped |
| --- | --- | --- | --- | --- | --- | --- |
| a shop's own fiber falls to 80 kbit/s | voice delivered (%) | 93.5 | 99.1 | 99.1 | 99.1 | 99.5 |
| two similar, unsteady links | voice p99 (ms) / goodput (%) | 27.9 / 70.1 | 31.4 / 76.6 | 31.3 / 74.1 | 31.5 / 73.9 | 30.4 / 73.6 |

- **The rate controller prevents herding, not the move rule.** Where bulk can yield, the queue is gone before calls have a
  reason to move. A 40-shop copy of `herding` passes every check with the greedy rule too (one seed, p99 8.3 ms).
- **Hysteresis gains over greedy**: 40% fewer reversals on a flapping route, and 5.6 points of delivery when a link
  collapses. Greedy returns to the collapsed link as soon as its queue has drained. Its low reversal count in the overload
  is likely an artefact: the metric's 1 s bins hide faster flapping, and its load swing is twice as high.
- **The proportional probability gains nothing measurable over hysteresis.** The expectation was that it would split the
  calls. But a full buffer makes the relative gain about 0.7, so nearly all shops move within 300 ms, before the first
  moves show in the delay. Convergence needs a probability that is small against the age of the information.
- **Damping does reduce the oscillation**: a third of the reversals, half the swing and 6 more points of delivery. It
  still does not reach 30 ms there. It misses 30 ms in the common first case, as the few calls that moved return late.
  Allowing one fast return brought that case back to 24 ms, and gave up half the gain in delivery (91.7%).
- **Spread was a wrong guess.** With a 40 ms second path it raised delivery in the overload from 93.5% to 96.5%. With the
  60 ms path above the gain is gone. It costs nothing either, and the product has had it since `f434c22`.

## Choice

Proportional moves with hysteresis and spread. Damping is better only where no rule keeps the promise or the route itself
flaps, and worse in the case that the promise covers.

## Damping after a flap

When calls alone exceed each of two upstreams, the rule above delivered about 89%. Damping every move failed again as before
(44 ms against 25 where bulk can yield). So it now starts only after a flap: when a shop has left two overloaded paths within 64 s, or one of them
twice. The probability of a move then starts at 2% and doubles every 0.4 s, so the shops leave a few at a time without knowing their number.

Simulated means of six seeds of the overload:

| rule | delivered (%) | swing (%) |
| --- | --- | --- |
| no damping | 87.7 | 65 |
| the growing probability; no move while the queue falls; no return to a path with a queue | 92.9 | 53 |
| and no copies onto a path with 15 ms of queue | 96.9 | 31 |
| and returns that start at 0.5% and double every 4 s | 97.9 | 26 |
| the same without the wait for a falling queue | 97.5 | 30 |
| the same without the test of a return's path | 97.5 | 28 |
| not kept: a call that has just returned is the first to leave again | 98.0 | 27 |
| as built, with 5 ms for copies and returns | 97.6 | 31 |

The copies had sustained the cycle: they overloaded the path to which the calls should move. After 15 s, delivery is 98.7 to 100% on eight seeds
(`traps/split-calls.toml`). The calls on the faster upstream keep a queue that equals the difference of the base RTTs, so its wobble still counts as up to 15
reversals of the worst call, against 19 to 22. Where bulk can yield, the pooled p99 rose from 24 to 28 ms; the other cases did not get worse.

The full `herding` then showed a fault that its 40-shop copy had not. Three shops were still damped when the fiber's route grew, took the move to
LTE for a return, and stayed for up to 16 s: 25.9 ms in the worst shop. A rise of a base RTT now ends the damping: 8.4 ms.

`split-calls` then failed on its own seed after an unrelated change. It had been marginal all along: the swing exceeded 35% on 7 of 56 seeds. Shops
returned at the same rate after every new overload, and five within a second were enough to overload both paths. Each overload that a shop sees
on the path that it left now halves its probability of a return, up to three times. That leaves 2 of the 56 seeds; on 24 of them the median swing fell
from 20 to 15% and the 90th percentile from 34 to 20%. Each halving delays the return after a real recovery by up to 4 s. A lower first probability
was not tried, because it would also delay the return after a single overload.

**Correction.** The comparison script gave every check a lower limit of 0, so a check that is not pooled reported the shop with the *lowest*
value. The reversals and stalls of the first tables, and of `voice-duplication.md`, are therefore those of the best shop, not the worst. The same holds for any other
delay of several shops in `congestion-signals.md` and `controller-alternatives.md` that is not pooled.

## Moves in proportion to the overload

With redundancy, `split-calls` fell from 98.4 to 96%. A time series of all 40 shops showed three causes:

- The damping began only after the first stampede.
- The queue passed the 450 ms from which traffic leaves a "satellite" at once, so all remaining calls moved within 0.2 s.
- The growing queue made hubs suspect and paths unsteady, and the copies added load. Their backoff waited for loss, which a buffer of 1.25 s shows late.

A queue grows by the fraction by which the load exceeds the capacity. Each shop can thus compute what share of the calls must leave, without knowing their number.
Simulated, voice delivered in percent, median of five seeds:

| rule | |
| --- | --- |
| before (ten seeds) | 96.4 |
| no immediate move for a queue while moves are damped | 97.4 |
| instead, damping as soon as both paths have a queue | 94.2 |
| both, with a probability that grows with the queue's slope, and the backoff of copies | 97.8 |
| the same as soon as the pinned path has a queue, after two decisions instead of four | 98.7 |
| a backoff of only 2 s and only for the standby: with the slope; without it | 98.1; 96.5 |

Three side effects needed conditions:

- Any spike started the backoff, and a call alone on two recorded LTE links went from 12 to 24 ms. The queue must now grow in four consecutive reports, on a path that is not unsteady: 12 ms.
- In the reduced `herding`, three calls moved just before bulk yielded, and returned after 5 to 12 s: 35 ms. A shop whose video or bulk has waited in the last 4 s now keeps the old rule.
- A shop without bulk would still return that late, so the first return has the probability of a departure. That cost `split-calls` 0.04 points.

On 20 other seeds, before the last two conditions, delivery rose from 96.1% (94.8 to 98.1) to 98.3% (97.5 to 98.8). Most of the remaining loss is in the first three seconds.
