# The half-closed flow of a dead device stayed for good

Found by an independent model tester: `streams-12`.

## Symptom

A device half-closed and went away. Its flow and its connection to a silent server never ended.

## Cause

Keepalives were turned off at the application's FIN, because a host that has discarded its closed socket answers one
with a reset. Nothing turned them on again.

## Fix

They resume once the far host has acknowledged the bytes and the end of stream, when a reset loses nothing.

## Cost

A worker tests one flag of each stream every second.

## Tests

The case.
