# The merge confused two shops with one folded name

Script: `runbook-7`.

## Found by

An independent model tester.

## Symptom

An earlier release had imported "Hauptstraße" and "Hauptstrasse". With no fault, the next commit after both had enrolled
revoked the first one. It was a regression of the merge.

## Cause

Each client compares its copy with every new commit, and found shops by `normalize_name`, which is not unique in a stored
inventory. One shop's key thus looked replaced by the other's.

## Fix

The merge finds shops by `lowercase_name`, which is unique. A command's names are resolved to indexes as the command
resolves them. If two branches each add a shop, one with each spelling, these now count as two shops.

## Tests

The case.
