# A reload of a shop cleared its key conflict

Found by an independent model tester: `console-15`.

## Symptom

A copy of a shop's key was used, and stopped. After a reload the shop was `healthy` at once, and its history could lack
the conflict.

## Cause

The time of the conflict belonged to one tunnel, and the hub's warning lacked the field that puts a line into the
history.

## Fix

A new tunnel inherits the time, and the start of a conflict is an event of the shop.

## Tests

`console-15`.
