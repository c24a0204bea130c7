# A standby hub listed a dead shop as reachable

Script: `upgrade-17`.

## Found by

An independent model tester.

## Symptom

After a restart of its active hub, a shop without power changed from `offline` to `failing` for 20 minutes.

## Cause

A hub pinged the silent paths only of its attached shops, so a standby's paths stayed `up`.

## Fix

A standby hub also pings a path that has been silent for over two of the shop's keepalives: 20 s, or 630 s if it is
metered. A working shop gets no further packet.

## Tests

`upgrade-17`.
