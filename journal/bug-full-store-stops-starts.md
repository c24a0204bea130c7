# A full etcd 3.4.16 gave starting hubs no inventory

An independent model tester found it (`operator-9`).

## How it showed

Above its quota, the store answered the operator's reads, but not those of gateways.

## Cause

Gateways read in one transaction, and that release applies the quota to every transaction.

## Fix

If the transaction fails, the gateway reads the two keys one by one, and reads everything again if they have changed.
The inventory's value now counts besides its revision, which can recur after a rollback.

## Cost

Each poll transfers the inventory's patch, which has at most 64 shops.

## Tests

`operator-9`, which fails without the fix only with that release of etcd.
