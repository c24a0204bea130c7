# A firewall's `reject` passed for a connector's exit

Known from [false resets](false-resets.md), and reproduced by the case `pool-3`.

## Symptom

A connector's host rejected the hubs' packets and blocked its own for 5 s. The shop reset the connector's connections,
although the process ran.

## Cause

Port-unreachable errors and 0.75 s of silence are all that a hub sees of an exit, and such a firewall gives both.

## Fix

A connector that cannot reach a hub tells the other connectors four times a second, and they tell that hub. The report
counts as a packet from the connector, so its streams get the 30 s of a silent one. New flows and calls move as before.

## What remains

The resets remain if the firewall also cuts the connector off from all other connectors, or if there is none. Every packet
that any gateway then receives equals that of an exit. A hub would need a proof that a dead process can give, such as the
FIN of a TCP connection to each hub, which is not built. Without one, the choice is between these resets and a wait of 30 s
after every crash, and the promise about exits requires the former.

## Cost

While a hub is down, each worker sends each other connector four small messages a second.

## Tests

The case, which fails without the fix.
