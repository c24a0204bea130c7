# An older copy displaced the proof of a revocation

Script: `runbook-8`.

## Found by

An independent model tester.

## Symptom

After a rollback and two commits, a client whose copy was the first of them replaced a hub's proof of a lost revocation with
that copy. Gateways that started later served the revoked shop.

## Cause

`has_lost_change_from` counted every inventory that has the revoked key as a proof, because a change that this client had
already merged replaces that key. The newest such inventory won, although no other client could derive anything from it.

## Fix

An inventory counts as the proof of a replaced key only if a client without merged changes would derive that from it.

## Tests

The case.
