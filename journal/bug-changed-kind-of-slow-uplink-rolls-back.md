# Changing a slow uplink's kind rolls back a staged push

Script: `review-8`. This bug is open. It is a regression of the fix for `console-24`, which promoted a bad candidate.

## Found by

An independent model tester.

## Symptom

A candidate changed an uplink's kind from LTE to satellite, and was rolled back for a real-time flow that both versions
refuse.

## Cause

`can_carry_flow` finds paths by their present kind, and assumes that a kind without a path carries the flow.

## Next step

No fix was tried. Judge each path by its kind under each version.

## Tests

The case, which is expected to fail.
