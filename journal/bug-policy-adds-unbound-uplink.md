# A table for all shops added an unbound uplink

Found by an independent model tester, by reading. It has no script.

## Symptom

An `[[uplink]]` table with only `name` and `kind`, meant to correct a modem's kind, gave every shop without that modem a
new uplink with no interface. Its socket followed the default route, so it could use another uplink's link without that
one's metering, budget or link rules.

## Cause

`name` and `kind` alone sufficed to add an uplink.

## Fix

A new uplink needs an `interface` or a `bind_address` from some table, unless it is the shop's only one. A table that
lists the shop and adds nothing is reported as naming an unknown uplink.

## Cost

A shop that has such an uplink removes it, by the usual steps.

## Tests

`entry_without_a_binding_adds_no_uplink_beside_another`.
