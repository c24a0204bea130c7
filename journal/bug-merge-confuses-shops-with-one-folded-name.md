# The merge confused two shops with one folded name

Scripts: `runbook-7` and `recheck-3`.

## Found by

An independent model tester.

## Symptom

An earlier release had imported "Hauptstraße" and "Hauptstrasse". With no fault, the next commit after both had enrolled
revoked the first one. It was a regression of the merge.

## Cause

Each client compares its copy with every new commit, and found shops by `normalize_name`, which is not unique in a stored
inventory. One shop's key thus looked replaced by the other's.

## Fix

The first shop with a folded name keeps it, and each further one adds its own spelling. Shops are only appended, so the
branches agree on that order. A command's names are resolved to indexes as the command resolves them.

A first fix used `lowercase_name` alone. A shop that each branch had imported in another spelling then counted as two
(`recheck-3`).

## Tests

Both cases.
