# A crashed gateway on a bridge refused nothing

Found by an independent model tester: `datagrams-3`.

## Symptom

0 of 100 datagrams drew an error after the shop was killed.

## Cause

`log group N drop` drops whether or not a process reads the group.

## Fix

A bridge's datagrams now meet the `tproxy` rule like others, which fails without a socket, so `reject` follows ([the
mechanism](bug-bridge-corrupts-datagrams.md)).

## Cost

None.

## Tests

The case.
