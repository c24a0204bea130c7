# Fairness among thin senders

Superseded by `controller-state-machine.md`.

## Problem

200 shops at 200 kbit/s each of one upstream reached a Jain index of only 0.15 to 0.75 in 12 s. The first explanation was that
convergence slows with the square of the loop delay, which was four packets, or 240 ms. Attempts on that basis:

| attempt | Jain index | voice |
| --- | --- | --- |
| raise the estimate to the delivery rate whenever the queue is under target | 0.97 | 31 ms |
| correct over one or two packets instead of four | 0.09 to 0.28 | 37 to 49 ms |
| a smaller coupling term | 0.06 to 0.11 | 33 to 39 ms |
| no growth for 1 to 2 s after a drain | unchanged | unchanged |
| a stricter foreign test near the target | 0.3 to 0.6 | 22 ms |
| judge a shallow buffer by the queue at the loss, not at the round's end | unchanged | unchanged |

## Cause

A plot of all 200 rates showed no slow convergence, but two stable groups and a few shops at five times their share.

- A report holds one packet or none. Each sample that the controller skips, at a drain or an empty queue, moves the estimate by up
  to a quarter. The fairness term moves it by 1% per loop.
- A fast shop that yields to the others sees its rate fall while the queue stays. It took that for foreign traffic, and stopped yielding.
- The queue that returns after a drain, or that a joint overshoot builds, passed for a longer route.

## Changes

Simulated, each row added to those above it. The first three rows are means of two seeds, the others of three or four.

| change | Jain index | voice, ms |
| --- | --- | --- |
| before | 0.25 | 22.0 |
| derive the delivery rate: the paced rate, less the queue's slope | 0.82 | 24.1 |
| a loop delay of two packets, not four | 0.91 | 24.9 |
| derive it up to twelve packets per round trip, and four times the target | 0.96 | 25.2 |
| a route change must stay level | 0.97 | 24.9 |
| a queue that the last drain emptied is not foreign, and its return is no step | 0.97 | 25.2 |

The last row is for robustness: with a loop of 4,000 bytes instead of 3,000, it raised the index from 0.65 to 0.95. With 2,400 bytes
the index is 0.82. A steeper fairness term (exponent 0.4 or 0.45) took voice to 29 ms, and on some seeds collapsed into a full buffer.

The derived rate first applied to every slow sender. One that fills its own link then oscillated, and voice at 1 Mbit/s rose from
22 to 28 ms; only the link sweep showed it. Such a sender's packets arrive back to back, so its samples are exact. The signal now
carries the serialization time, and the rate is derived only under a quarter of the link's rate, and with under 2 ms of jitter.

## The full file still fails

All of the above is a copy with 200 shops. With the 2,000 of `traps/thin-senders.toml` (one seed), `5091071` delivered no voice to the worst shop, at an index of 0.58.
`1aa0d26` delivers all of it, but at 69 ms and an index of 0.75. The shops do not finish their handshakes together, so the late ones first measure
their path behind up to 70 ms of queue. Each drain corrects about 18 ms of that, and the queue is at its target 21 s after the start, which is 9 s into the measurement.

Longer drains were tried on the full file, one run per cell. The drains come 4.3, 8.5 and 12.7 s after the start, and the measurement begins at 12 s.
Cells are voice in ms / Jain index:

| extension of a drain | seed 208 | seed 1 |
| --- | --- | --- |
| none (`3c57217`) | 59 / 0.86 | 69 / 0.79 |
| twice the fall of the base in the previous drain, if over 5 ms | 58 / 0.90 | |
| four times that fall | 58 / 0.91 | |
| 150 ms after any fall of over 2 ms | 31 / 0.92 | |
| that, or twice the queue above two targets | 21 / 0.96 | 62 / 0.85 |
| the same, only for senders whose rate is derived | 30 / 0.92 | 72 / 0.84 |
| the same, only under twelve packets per round trip (`d92b9d4`) | 21 / 0.96 | |

The size of a fall says nothing about the queue that is still hidden, and the shops with a correct base must pause too. In the plotted run of seed 1, the first
drain lowered no base, so the long one came a period later.

**Choice:** `d92b9d4` is reverted. The rule passes only on the seed that it was tuned on. It left the link sweeps unchanged, but it acts
whenever an upstream is cut: in `herding` one swing went from 6.3 to 6.9%, and in `cross-traffic` the slowest shop from 6,140 to 6,060 kbit/s (three seeds).
Those are within the seeds' range, but `herding-fleet` has little margin and was not run with it.
