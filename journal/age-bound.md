# An age bound that keeps a good offset

## Problem

A report proves a lower bound of the offset between two clocks, loose by its own delay. The gateway kept the best one and lowered
it by 500 ppm, or 30 ms a minute. A few minutes after fiber failed, a datagram that took 115 ms on LTE therefore counted as 230 ms
old. The path selector did not even use the kept bound, and refused calls at once. `slow-lte-voice` delivered 0 to 6%.

## Options

| option | verdict |
| --- | --- |
| Half of the RTT | Rejected. It is no bound: the scenario's lopsided link takes 170 of its 200 ms upward. |
| Assume a smaller drift, such as 50 ppm | Rejected. Crystals differ by more, and 50 ppm still cost 30 ms in ten minutes. |
| Fit a line to the least delays | Not built. A route that slowly changes its delay looks like skew, so the fit is an estimate and no bound. |
| Bound the skew by an old upper bound and a new lower bound of the offset | Chosen. Its error is one RTT divided by the time between them: 3 ppm after two hours of fiber, 8 ppm after LTE. |

That proves the average skew of the past. Using it for the future needs one assumption: the skew stays within 10 ppm of that
average. The allowance was not measured on hardware; it is what 20 K do to a common crystal. It is also what limits the result,
with 0.6 of the 0.8 to 1.1 ms that the bound loses per minute.

The assumption is false for `CLOCK_BOOTTIME`, which a time daemon slews by 500 ppm or more. Reports and deadlines therefore use
the raw clock, and the runtime measures the slew every 2 ms. Making the whole gateway run on the raw clock was rejected: timers
cannot use it, and hubs rely on the slew to drain together. A raw clock can still jump, in a suspend or a migration. A lower bound
that exceeds the upper one then discards the history.

## Declarations

A shop that never had a fast path has no proof, whatever it measures.

| declaration | verdict |
| --- | --- |
| The greatest difference between the two directions' delays | Rejected. Timestamps include queues, so a foreign queue of 400 ms upward would move the midpoint by 200 ms to the unsafe side. |
| The least one-way delay | Built. Queues only make it safer, and the operator can state it for one shop alone. |
| Both wall clocks are within a limit of UTC | Built. It also covers a link whose delay varies widely, but needs a good time source at the shop. |

Both give a least delay of each report, so they share one code path.

## Results

Voice delivered, in percent. Invariant 4 holds in every run, also on the lopsided links.

| | before | after |
| --- | --- | --- |
| LTE slows from 60 to 180 ms (simulated) | 6.5 | 100 |
| fiber fails beside LTE of 230 ms (simulated) | 0 | 99.99 |
| only LTE of 220 ms, with a declared delay of 100 ms (simulated and namespaces) | | 100 |
| the same with clocks trusted to 5 ms (namespaces) | | 100 |
