# An uplink that voice may not use hid a slow hub

Found by an independent model tester: `journey-9`.

## Symptom

A link rule denied LTE to voice. The fiber had an RTT of 260 ms to the preferred hub, and of 20 ms to the standby. The shop kept
its hub, and refused the whole call.

## Cause

The comparison of routes took the fastest working path to each hub, whatever the link rules permit.

## Fix

It takes only the uplinks that may carry voice, or all if none of those reaches the hub.

A metered uplink that may carry voice still counts. By reading, calls then use it, although the fiber to the standby is fast enough.

## Tests

The case, and `route_is_judged_by_the_uplinks_that_may_carry_voice`.
