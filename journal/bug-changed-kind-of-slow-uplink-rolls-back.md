# Changing a slow uplink's kind rolled back a staged push

Script: `review-8`. It was a regression of the fix for `console-24`, which promoted a bad candidate.

## Found by

An independent model tester.

## Symptom

A candidate changed an uplink's kind from LTE to satellite, and was rolled back for a real-time flow that both versions
refuse.

## Cause

`can_carry_flow` found paths by their present kind, and assumed that a kind without a path carries the flow. So the stable
text's LTE counted as an untested uplink.

## Fix

Each text judges a path under the kind that it gives that path's uplink.

## Tests

The case, and `new_kind_of_an_uplink_that_is_too_slow_for_a_call_is_no_denial`.
