# An empty store reused version numbers, and a damaged one could not be repaired

An independent model tester found it (`store-4`, `store-14`).

## How it showed

After the loss of all disks, a push got version 1 and overwrote the operator's record of version 5. A truncated
`state/inventory` stopped every command and every starting hub.

## Cause

The check for a rollback ran only if the store had a policy. A value without its header counted as a failure to read the
store.

## Fix

An absent or damaged policy is compared with the copies like an old one, and needs `--after-restore`. The operator's
copy only increases, under a lock. Both backends report a malformed value as such, so the inventory's copy replaces it.

## Cost

None.

## Tests

`store-4`, `store-14`, `damaged_or_absent_policy_is_replaced_only_above_the_lost_version`.
