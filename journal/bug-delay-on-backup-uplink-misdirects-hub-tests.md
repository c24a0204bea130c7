# Delay on a backup uplink misdirected the tests of a hub

Found by an independent model tester: `reroute-3` and `reroute-4`. Both were regressions of
[the test of a hub behind a queue](bug-shop-keeps-hub-behind-a-queue.md), and are in no release.

## Symptom

A shop had fiber and LTE, and the route from its hub to the LTE address became longer. With 50 ms more, the shop kept that hub
when it later lost 20% on fiber. With 100 ms more and no loss, the shop changed its hub five times in 110 s.

## Cause

Added delay on any uplink moved every test of the active hub to that uplink, also a test that loss had started. There, 50 ms passed
the test, and the loss on fiber was never measured. 100 ms failed it, but the retest ran on fiber and cleared the finding.

## Fix

Tests and retests select their path by one rule again: the control path, if it reaches both hubs. Only added delay on the control
path starts a test.

## Cost

Added delay on one uplink's route to a hub causes no change of hub once session control has moved to another uplink. Path selection
handles it, as in the released versions. Using such a finding would need a retest on the uplink of the finding.

## Tests

Both cases. `journey-3` and `journey-7` show that a queue on the control path still starts the test.
