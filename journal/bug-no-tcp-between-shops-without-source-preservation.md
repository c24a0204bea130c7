# `preserve_source = false` refused all TCP between shops

Script: `edges-3`.

## Found by

An independent model tester.

## Symptom

Each `connect()` to another shop got ECONNREFUSED, although `explain` allowed it and UDP passed.

## Cause

The second shop needs the opener's address for its access rules, so the connector refused the flow.

## Fix

A connection to a shop always keeps its source. The setting exists for servers whose routes do not lead through the
connector, and a shop's replies always do.

## Tests

`edges-3`.
