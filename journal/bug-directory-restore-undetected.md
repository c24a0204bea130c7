# A directory store that was restored in place served revoked shops

An independent model tester found it (`store-3`, `store-17`).

## How it showed

After `cp -a backup/. store`, a new hub admitted a revoked shop and a revoked token. When a restore was detected, `shops
token` refused to run, although it is a step of the recovery.

## Cause

Only the policy's file decided whether the store was restored, and it keeps its inode if no push followed the backup.
`shops token` read the hubs through that check.

## Fix

A client that finds a copied inventory, and has no newer one, marks the policy's file as restored. That mark outlasts
the commands of the recovery, which rewrite the inventory, and earlier releases understand it. A client with a newer
copy uses that, as for any replayed inventory. `shops token` takes the newest policy that it can find.

A new token would drop an enrollment that the backup lacks. So gateways write such enrollments back while the store
still counts as restored (`enrollment_that_a_restore_has_lost_outlasts_the_replacement_of_its_token`).

## Cost

None.

## Tests

`store-3`, `store-17`, `revocation_does_not_make_a_partly_restored_directory_serve`.
