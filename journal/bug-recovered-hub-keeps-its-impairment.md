# A shop stayed on a lossy hub because the other had been lossy before

Found by an independent model tester: `record-20`.

## Symptom and cause

Bulk stalled for up to 8.5 s. A hub counted as impaired until its retest, 10 to 20 s later, and a shop does not move from one
impaired hub to another. A running retest also delayed the test of the active hub. And a verdict was discarded if the
hub's leg was down at that moment, as it often is at 60% loss.

## Fix

A hub that passes as the reference of a test is no longer impaired. A retest gives way to a test of the active hub. Losses
between echoes count even while the leg is down. The case has 2.5 s.

## Tests

The case, which needs an idle machine, and `scenarios/overlap/lossy-hub-after-another.toml`.
