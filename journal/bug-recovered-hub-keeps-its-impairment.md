# A shop stayed on a lossy hub because the other had been lossy before

Found by an independent model tester: `record-20`.

## Symptom and cause

Bulk stalled for up to 8.5 s. A hub counted as impaired until its retest, 10 to 20 s later, and a shop does not move from one
impaired hub to another. A running retest also delayed the test of the active hub. And a verdict was discarded if the
hub's leg was down at that moment, as it often is at 60% loss.

## Fix

A hub that passes as the reference of a test is no longer impaired. A retest gives way to a test of the active hub. Losses
between echoes count even while the leg is down. The case has 2.5 s.

## Open

The scenario below fails on 2 of seeds 2 to 13, with 3.4 and 5.1 s (`overlap-2`). The lossy hub's leg is down for up to 0.85 s at a
time. No test starts meanwhile, one ends without a verdict, and the outage is too short for a failover at 600 ms. Testing a
hub whose leg has only just failed, and keeping the verdict until the leg returns, is the next thing to try.

## Tests

The case, which needs an idle machine, and `scenarios/overlap/lossy-hub-after-another.toml`.
