# A push whose response was lost was committed twice

An independent model tester found it (`store-11`).

## How it showed

Operator A's response was lost, and operator B pushed before A's retry. The versions had the texts A, B, A, so B's
confirmed push was undone.

## Cause

The retry recognized its own write only while that was the current value.

## Fix

An operator's commit of the policy or the inventory creates a key under `receipts/` in the same transaction, and a
failed comparison reads that key. The same transaction deletes receipts that are 200,000 revisions old.

## Rejected

Looking for the version in `history/` does not cover the inventory, and two equal pushes in one second have equal bytes.
A read at the old revision fails after the compaction, every 15 s.

## Cost

One small key per commit.

## Tests

`store-11`. `etcd_numbers_concurrent_pushes_and_serves_workers` checks that equal texts still get different numbers.
