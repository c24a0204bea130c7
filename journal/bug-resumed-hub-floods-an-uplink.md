# A frozen hub that resumed flooded the uplink of a shop that had left it

An independent model tester found it. The case is `trace-7`.

## Symptom

A hub was frozen during a download, and resumed 10 s later. Twelve datagrams of a call through the other hub expired.

## Cause

The hub relayed all that its socket had received during the pause, at any age and without pacing.

## Fix

After a pause of over 0.4 s, a hub drops the video, bulk and real-time packets that have waited that long, in both directions.
It still counts them as received, so no path shows a loss. `status` counts them as `queue_full`.

## Cost

A shop that has stayed with the hub repeats those bytes, and its routed UDP of that time is refused. A shorter pause still ends
with a burst.

## Tests

`trace-7` and `long_pause_makes_old_packets_stale_except_for_payments`.
