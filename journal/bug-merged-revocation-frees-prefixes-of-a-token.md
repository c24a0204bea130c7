# A merged revocation freed the prefixes of a shop with a token

Script: `runbook-9`.

## Found by

An independent model tester.

## Symptom

After a rollback, a shop whose key was revoked by a lost enrollment showed as revoked, so an import gave its prefix to another
shop. Its new token was then used. The inventory became invalid: hubs applied no further push, and `shops list` failed.

## Cause

The merge revoked each shop with a revoked key, which frees its prefixes, but left its unused token valid.

## Fix

Such a shop is pending, so its prefixes stay reserved, as when a token is issued for a revoked shop.

## Tests

The case.
