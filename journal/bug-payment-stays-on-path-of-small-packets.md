# A payment stayed on a path that passed only small packets

Found by an independent model tester: `field-14`.

## Cause

Payments moved to LTE within 0.6 s. But the fiber still answered pings, so a chunk that was already on it waited for the 2 s of
a stalled subflow: 2.5 s in all.

## Fix

A chunk of payments, voice or control is sent again once its class has left the path, and it has had no receipt for two RTTs
and 150 ms. Payments have 0.8 to 0.95 s in the case.

## Open

Bulk stalled for 1.2 s in two of five runs, and for 0.5 to 0.6 s in the others. The case allows 1 s, so it stays marked as open.
That stall was not traced.

## Tests

The case, which needs an idle machine, and `scenarios/failover/only-small-packets-pass.toml`.
