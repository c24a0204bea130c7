# A saved firewall still opened flows between LANs

## Found

An independent model tester, with `rules-2` and `rules-5`, in a review of [the first
fix](bug-kernel-rules-of-older-version.md).

## How it showed

A firewall that was saved before an import let a denied guest pass a stopped shop. One that was loaded without a flush
opened an older version's ports on a running shop.

## Cause

The access mark named only the policy version, but the table depends on the inventory entry too. Sets had positional
names, so a load added old elements to current rules, and the gateway watched only for deletions.

## Fix

The mark is the version plus a hash of the entry. A set's name is a hash of its elements, and an update deletes the
unused sets. Every foreign change of the gateway's tables causes a repair.

## Rejected

All 16 low bits of the mark: kube-proxy drops or masquerades packets by the two highest.

## Cost

The mark has 14 bits, so one changed entry in 16,384 keeps its mark. Each update of the access table runs `nft` once
more.

## Tests

Both cases.
