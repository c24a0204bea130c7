# A booting connector took payments before it had a route to the applications

Script: `admin-4`. It was a regression from the fix of `package-3`.

## Found by

An independent model tester.

## Symptom

When its link to the applications came up 15 s after that to the hubs, half of 100 payments got no answer beside a
healthy connector.

## Cause

The shared unit no longer waited for `network-online.target`, which only a shop must not do.

## Fix

The connector's unit has a drop-in that waits for it.

## Tests

`admin-4`.
