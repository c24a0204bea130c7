# A payment stayed on a path that passed only small packets

Found by an independent model tester: `field-14`.

## Cause

Payments moved to LTE within 0.6 s. But the fiber still answered pings, so a chunk that was already on it waited for the 2 s of
a stalled subflow: 2.5 s in all.

## Fix

A chunk of payments, voice or control is sent again once its class has left the path, and it has had no receipt for two RTTs
and 150 ms. The case has 0.8 s.

## Tests

The case, which needs an idle machine, and `scenarios/failover/only-small-packets-pass.toml`.
