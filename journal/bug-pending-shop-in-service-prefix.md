# A connector sent traffic for pending and revoked shops in clear

## Found

An independent model tester, with `access-12`.

## How it showed

With a service of 10.0.0.0/8, datagrams for a pending or revoked shop left on the connector's default route.

## Cause

Only enrolled shops counted as shops, so the address counted as the service's.

## Fix

The connector denies every address of the inventory that belongs to no enrolled shop. `explain` says so for a revoked
one too.

## Cost

None.

## Tests

`access-12`.
