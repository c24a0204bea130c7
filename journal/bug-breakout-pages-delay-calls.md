# Guests' web pages delayed a call by over 30 ms

Known from `benchmarks/breakout.py`, in which 2 of 72 calls missed the limit.

## Symptom

Beside repeated pages of 1 MB on a link of 10 Mbit/s and 60 ms, four calls had 11, 30, 34 and 40 ms at p99.

## Cause

A burst starts at 40% of the limit, and ramps up fast. The capacity grew during that ramp too, although a page that ends
early has not tested it. Page by page it rose above the link's rate, which a later ramp then crossed at full speed. A
modelled link shows the same: 27 to 39 ms of queue at 14 to 50 Mbit/s.

## Fix

The capacity grows only while 90% of the limit is released. Four calls then had 11 to 14 ms.

A growth of 2% or 5% per second during the ramp only postponed the overshoot in the model: 15 and 27 ms after two minutes.

## Cost

Pages got 32 to 50% of that link instead of 50 to 57%. Lasting downloads got the same rate as before.

The other miss, beside eight BBR downloads with 6 ms of jitter, has no fix of its own. Three such calls had 24 to 27 ms,
of which the jitter alone is 15 to 18 ms. On a machine with far more runnable threads than cores, one had 32 ms before the fix.

## Tests

`pages_keep_the_queue_short`.
