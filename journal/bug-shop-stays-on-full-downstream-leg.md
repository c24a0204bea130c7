# A shop stayed on a leg that downloads had filled

Found by an independent model tester: `connectors-20`.

## Symptom

A download ran at 5 Mbit/s on a full leg for 45 s, while the standby hub's leg had room for 47 Mbit/s.

## Cause

Shops learned of an overload only from the hub's limiter, which sees what they send. The connector limited downloads, and
told nobody. The same held for a hub's or a connector's worker that only downloads filled.

## Fix

While it limits a leg, a connector sends the hub `LegOverload` with the cause, and the hub puts that into its reports.

## Cost

Four messages per second and limited leg. A hub of an earlier release counts them as `malformed`, and its shops stay.

## Tests

The case, and `scenarios/overload/overload-move-downloads.toml`.
