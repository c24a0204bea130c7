# A lagging hub gave a shop its old inventory entry

## Found

An independent model tester, with `access-10`.

## How it showed

After a failover to a hub that was cut off from the store, the shop dropped its new prefix and a newer shop's range.
Guests reached the till, and payload left in clear.

## Cause

The entry had no version, and the shop took any entry of its active hub.

## Fix

A hub's answer ends with the sequence number of its inventory's signature and the count of key rotations. The shop
ignores an entry from an older inventory, and saves the version with the entry, so that this also holds after a restart.

A hub cannot prove that number. So that a compromised hub cannot freeze the entry with a huge one, a version counts only
while the policy lists the hub that reported it.

## Rejected

Ordering by the rotation count first: a new store has none, and would be older for ever.

## Cost

About 7 bytes per answer, and one small write per shop and import. Hubs of earlier releases report no version, so their
entries are still taken.

## Tests

`access-10`, and `cluster/inventory.rs`, which adds the restart.
