# A policy with a thousand access rules made every upgrade of a shop fail

Found by an independent model tester: `input-8`.

## Symptom

With 1,800 rules between two segments, one run of `nft` took 29 s. The new process of an upgrade missed its 10 s.

## Cause

Each rule had up to three anonymous sets in each of three nftables rules, and the time to load those is quadratic.

## Fix

Rules share named sets. The transaction flushes and fills them, so it stays atomic. Sets that a later version no longer
needs stay in the table, unused.

## Tests

`named_sets::tests`, and the script.
