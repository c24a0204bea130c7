# A called shop took the calling shop for a service

Found by an independent model tester: `console-16`.

## Symptom

With a service such as 10.0.0.0/8 that covers the shops, and a class rule with `opened_by` or `groups`, the called shop
sent its replies as bulk. They arrived 600 ms old after a pause, although `explain` said voice.

## Cause

The shop tried the service first, and read the opening's `opener_group` only if the service denied the flow. Its tracked
flow did not keep the group either.

## Fix

An opening with a group comes from a shop, so that reading goes first. The tracked flow keeps the group for replies, for
new policies and across a handover.

## Tests

`console-16`, and the unit test in `node/src/authorization.rs`.
