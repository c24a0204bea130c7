# A merged token revoked a later imported key

Script: `runbook-6`.

## Found by

An independent model tester.

## Symptom

After a restore, an operator imported a key for a pending shop. A hub then returned with an earlier enrollment of that shop,
which replaced the imported key and revoked it for good. It was a regression of the merge.

## Cause

An imported key withdraws the shop's token, but logged no change of the token if its own branch had none. So the lost token
was merged, and its claim applied.

## Fix

An imported key counts as a change of the token too, like a revocation.

## Tests

The case.
