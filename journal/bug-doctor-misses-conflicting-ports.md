# `doctor` missed two listeners on one port

Script: `console-9`.

## Found by

An independent model tester.

## Symptom

`doctor` exited with 0 for a file with which the gateway failed with "Address already in use".

## Cause

It closed each socket before it bound the next.

## Fix

It keeps them until its end.

## Tests

The case.
