# A satellite kept calls off a metered LTE uplink

Found by an independent model tester: `datagrams-8`.

## Symptom

A shop had fiber, metered LTE and a satellite. While the fiber was down, every datagram of a call was refused.

## Cause

Any working unmetered path excluded the metered ones, also one that is too slow for real-time traffic. Video was never
kept off such a path.

## Fix

While a path can carry real-time traffic, one that cannot does not count as working for voice. The same holds for video
for 10 s after its last datagram, so link preferences still apply to a shop that has only video streams. Those streams
stay off the metered path.

## Cost

Calls, and real-time video up to the budget, use the data plan while only a satellite is left beside it.

## Tests

`selector::tests::only_real_time_traffic_takes_a_metered_path_beside_a_satellite`, and the script.
