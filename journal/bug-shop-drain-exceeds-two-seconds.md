# A shop with an open stream took 2.6 s to stop

Found by an independent model tester, in one run. It has no script.

## Cause

The promised 2 s were the streams' time alone. The 0.5 s for the resets followed, and each step waited for the control
loop's next run.

## Fix

Streams get 1.4 s, and the control loop runs at the drain's deadlines.

## Cost

A stream that would finish 1.4 to 2 s after the signal is reset.

## Tests

`shop_with_an_open_stream_drains_within_two_seconds`.
