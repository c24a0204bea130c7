# A staged push judged both texts with the shop's present uplinks

Scripts: `staging-3`, and `staging-4`, a regression from the fix of `admin-9`.

## Found by

An independent model tester.

## Symptom

A candidate that removed the only uplink that bulk may use was promoted. One that corrected an uplink's kind together
with a link rule was rolled back.

## Cause

Shop and connector asked whether each text leaves a flow an uplink, and used the present uplinks for both. The candidate
had already changed those, or, at the connector, not yet.

## Fix

Only the shop judges link rules. It resolves each text's `[[uplink]]` tables against its own file.

## Tests

`staging-3`, `staging-4` and `admin-9`.
