# A shop changed its hub twice a second

Found by an independent model tester: `trace-8`.

## Symptom and cause

Metered LTE reached only one hub, and a satellite only the other. Each uplink has its own comparison, which did not ask what the
other hub lacks. There were 56 changes in 25 s.

## Fix

A shop gives up an uplink only for a hub whose uplinks are better in one total order: the classes that they carry, payments first,
then those that they carry unmetered, then the least RTT. A metered path that keeps the shop on its hub is pinged, so that a dead hub
cannot hold it.

With only that, the case delivered 71% of its call. A probe test on the satellite blamed the hub for the failure of that one path, and no
uplink could repeat the test. Such a verdict is now discarded, and a finding that cannot be retested expires. The case has no change, and 100%.

## Cost

Video and bulk use the metered uplink there, since only its hub carries calls.

## Tests

The case, and `shop_settles_on_one_hub_if_each_uplink_reaches_another`.
