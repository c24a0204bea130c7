# Stalled devices in three shops took the payment reserve

Found by an independent model tester: `recovery-5`.

## Symptom

Three devices with a third of a connector's memory each stopped all new payments of their shops.

## Cause

None exceeded the share of a lone owner, yet together their idle bulk flows had filled the whole limit.

## Fix

Payments and voice always have the reserve less their own usage as headroom. If they grow, an eviction takes from the
largest owner.

## Cost

None measured.

## Tests

The case.
