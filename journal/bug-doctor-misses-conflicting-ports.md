# `doctor` missed two listeners on one port

Scripts: `console-9`, `review-5`.

## Found by

An independent model tester.

## Symptom

`doctor` exited with 0 for a file with which the gateway failed with "Address already in use".

## Cause

It closed each socket before it bound the next.

## Fix

It keeps them. That first made a hub's `enrollment_listen` conflict with its `tcp_listen`, which may share an address,
so it closes them before it checks the latter.

## Tests

The two cases.
