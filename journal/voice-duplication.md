# Voice duplication

Partly superseded: `redundancy.md` adds repeats on the same path and lasting copies to the rule chosen here.

## Problem

A path fails only after three packets are overdue, so that ordinary loss does not move traffic. A call is silent during that
wait: 110 ms on a 20 ms fiber, against a target of 150 ms. A copy on a second path can shorten the gap, and the receiver's
order check drops the later of two copies. But copies cost bytes on LTE, and load a second upstream when many shops send them.

## Options

The alternatives are in commit `f045a35` (case set `copies`; the method is that of `congestion-signals.md`).

- **Never** (`copy=never`).
- **Overdue** (`copy=overdue`): copy from the first overdue packet.
- **In doubt** (`main`): also while the path's queue is over 75 ms, half of a datagram's age limit.
- **Always** (`copy=always`): copy whenever a sound second path exists.

## Results

Ten shops with one call each, on 20 ms fiber and 60 ms LTE. Figures are simulated means of three seeds: longest voice
stall in ms / delivered in percent / upward load on a shop's LTE link in kbit/s, which includes the time that the call
itself is there. The Verizon trace is from the mahimahi project, and stands in for a first path of 40 ms.

| first path | never | overdue | in doubt | always |
| --- | --- | --- | --- | --- |
| healthy | 10 / 100 / 1.2 | 10 / 100 / 1.2 | 10 / 100 / 1.2 | 10 / 100 / 120 |
| 10 s outage | 110 / 99.7 / 49 | 70 / 99.8 / 49 | 70 / 99.8 / 49 | 30 / 99.9 / 122 |
| 10 s outage, upward only | 124 / 99.8 / 48 | 90 / 99.8 / 48 | 90 / 99.8 / 48 | 30 / 99.9 / 122 |
| six outages of 100 ms | 110 / 98.7 / 69 | 70 / 99.2 / 69 | 70 / 99.2 / 69 | 30 / 99.6 / 122 |
| 1% random loss | 30 / 99.0 / 1.3 | 30 / 99.0 / 1.4 | 30 / 99.0 / 1.4 | 30 / 99.0 / 120 |
| 1% random loss, RTT 50 ms | 40 / 99.0 / 1.3 | 40 / 99.0 / 1.3 | 40 / 99.0 / 1.3 | 25 / 100 / 120 |
| 1% loss in bursts of 8 | 30 / 99.6 / 24 | 30 / 99.6 / 24 | 30 / 99.6 / 24 | 17 / 99.8 / 121 |
| Verizon LTE trace | 183 / 99.8 / 61 | 152 / 99.8 / 62 | 152 / 99.8 / 62 | 30 / 100 / 122 |
| falls to 80 kbit/s (20 shops) | 566 / 93.7 | 566 / 93.7 | 43 / 99.1 | 30 / 100 |
| 40 calls fit neither upstream: delivered | 70.5 | 70.5 | 88.9 | 68.7 |
| namespaces: 10 s outage, one run | 111 / 99.7 / 48 | | 71 / 99.8 / 48 | |

- **The overdue trigger** shortens an outage's stall by 30 to 40 ms, and costs under 1 kbit/s.
- **The queue trigger** covers what the first misses. A collapsing link still returns reports, so nothing is overdue while
  its datagrams expire. The stall falls from 566 to 43 ms. The expectation was that these copies would worsen a shared
  overload, but they gain 18 points of delivery there, probably because they start within one report, and stop without a hold-down.
- **Always** has the shortest stalls, and alone meets 150 ms on the trace. It costs 54 MB of LTE per call-hour
  upward, a hundred times the idle load, and is the worst option in a shared overload.
- Copies do not repair random loss on the fiber. The LTE copy is 20 ms late, so the next datagram has been delivered and
  the order promise forbids the copy. They help only where the paths differ by less than one voice interval.

## Choice

Copy while in doubt. It takes half of the possible gain in an outage and nearly all of it in a collapse, and costs nothing
on a healthy path.
