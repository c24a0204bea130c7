# A shop stayed on a lossy hub because the other had been lossy before

Found by an independent model tester: `record-20`.

## Symptom and cause

Bulk stalled for up to 8.5 s. A hub counted as impaired until its retest, 10 to 20 s later, and a shop does not move from one
impaired hub to another. A running retest also delayed the test of the active hub. And a verdict was discarded if the
hub's leg was down at that moment, as it often is at 60% loss.

## Fix

A hub that passes as the reference of a test is no longer impaired. A retest gives way to a test of the active hub. Losses
between echoes count even while the leg is down. The case has 2.5 s.

## The flapping leg (`overlap-2`)

The scenario below still failed on 8 of seeds 2 to 41, with up to 5.1 s. At 60% loss the hub's leg and its path to the shop
fail in turn, and each recovery restarts one of the failover's two comparisons. So the hub counted as down for up to 1.2 s
without being left. Meanwhile no test started, a verdict was discarded, and an impaired hub that was down was not left.

| change | failed seeds of 2 to 61 |
| --- | --- |
| On a long path, a suspect hub is tested at once, also with its leg down. A verdict stands if the leg has recovered during the test. | 6 |
| Instead, it stands if the reference reaches more connectors, since the failover should then have acted already. A failover on a long path discards an older finding on the new hub, which had sent one shop back. | 0 |

A hub with a finding is now also left while it counts as down. The cost is one more test, of about a second, per suspicion
on a long path that carries traffic, with a backoff of up to 32 s.

## Tests

The case, which needs an idle machine, `overlap-2`, and `scenarios/overlap/lossy-hub-after-another.toml`.
