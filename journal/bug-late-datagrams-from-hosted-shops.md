# Starved lab runs reported datagrams up to 180 ms old

Found in the project's own runs of `failover-storm` on too few cores. The case is `overload-1`.

## Symptom

Invariant 4 failed 3 times in one run and 202 times in another, with ages of 157 to 180 ms. The reports list only
datagrams from hosted shops, and most from the first 1.1 s of the run. The suspect was a pause between the connector's age
check and its write.

## Cause

A pause there can delay only one datagram, but two consecutive ones of a call arrived together, both late. By reading,
the cause is in the lab. A thread that was preempted between two visits ran its remaining shops past the start of the run. It then took
each shop's own time as that start, so their clocks stepped forward by the length of the preemption. The offset that they
had proven to the connector's clock was then too large, and so were their deadlines. That fits the first three shops of
the second report, 90, 92 and 94, with two threads. The two runs were not repeated.

A real gateway's raw clock does not step when it waits for a core.

## Real processes

`overload-1` gives the shop and the connector nice 19 beside busy loops, and a CPU quota. It takes both times of a
datagram from the kernel, on the two devices. No datagram was over 150 ms old:

| quota per 170 or 200 ms | link's RTT, ms | duration, s | delivered | over 130 ms | oldest, ms |
| --- | --- | --- | --- | --- | --- |
| none | 20 | 15 | 6,244 | 0 | 118.6 |
| 10 ms | 20 | 15 | 24,592 | 624 | 136.4 |
| 10 ms | 2 | 60 | 92,424 | 7,230 | 145.3 |
| 3 ms | 2 | 60 | 5,093 | 9 | 143.8 |

The kernel had `preempt=none`. A pause inside the system call [remains possible](write-deadline.md#what-remains).

## Fix

All hosted shops take the run's start as their origin, and keep the time that they have run past it.

## Tests

`clock_does_not_step_if_the_shop_has_run_past_the_origin`, and the case, which passed before the fix too.
