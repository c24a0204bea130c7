# A shop stayed on a hub whose leg was too slow for calls

Found by an independent model tester: `record-13`.

## Symptom

The route between one hub and the connector changed to 200 ms each way. The shop left that hub, returned to it within a
minute because it was the preferred one, and refused every datagram of its call from then on.

## Cause

No hub state depended on delay without loss or a queue.

## Fix

A hub counts as impaired while the RTT through it to a session's connector is 130 ms or more, and another hub is clearly
faster. That covers a slow route between shop and hub too. Only the uplinks that reach both hubs are compared, by
measurements since the rise, so a slower uplink blames no hub. The other hub must not make another connector too slow,
or the two would alternate. A hub with a slow leg also makes the shop dial a third.

## Cost

Where a leg always has over 65 ms, its shops keep a third tunnel, and those near the limit avoid that hub.

## Tests

The case: a longest gap of 0.03 s. `other_hub_is_faster_only_with_a_clear_gain_and_no_loss_for_calls`.
