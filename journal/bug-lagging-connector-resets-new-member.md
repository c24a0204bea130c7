# A connector without the store reset a new member's connections

Found by an independent model tester: `connectors-17`.

## Symptom

One connector could not reach etcd while the operator added another. Every connection that a shop opened through the new
connector was reset, if its packets entered at the old one.

## Cause

Connectors got versions only from the store. The laggard had asked all connectors that it knew, and took that for proof.

## Fix

Sending no reset would only turn the failures into timeouts, because the laggard lacks the new member's key. So hubs now
announce their newest version to connectors, at once and with each list of members, and connectors fetch it as shops do.
Until it is in force, or while a hub lists an unknown connector, they send no reset. A starting connector still waits for
the store.

## Cost

A connector that is alone in its policy now also sends one hub a query each second.

## Tests

The case.
