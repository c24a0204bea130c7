# A second operator's change to a rolled-back inventory lost imports and revived tokens

A model found it by reading the code (`inventory-1`). An independent model tester found `admin-1`.

## How it showed

The store was rolled back while no gateway ran, and an operator with equally old files imported a shop. The first
operator's imports vanished, and the token of a pending shop that was revoked enrolled a device. In `admin-1`, an operator
without `inventory.signed` could not finish a restore, although the gateways had written their copy to the store.

## Cause

Only revoked keys were merged between two branches, because nothing said which branch had the later row of a shop. In
`admin-1`, an invalid inventory failed the read before the gateways' copy was considered.

## Fix

Each commit signs a log with the sequence number of each shop's last change, in runs of adjacent shops. A change in any
authentic inventory that is later than the current one's is lost, so no common ancestor is needed, and a hub that
replays an old inventory changes nothing. Clients apply lost changes, keep them on their disks and publish their branch.
The next commit signs them. A shop's listing, identity and token have separate logs, or signing an enrollment in would
override a lost change of group.

An operator without a copy starts from the gateways' one. A gateway without a copy still waits for the repair, because any
hub can write an old inventory there.

## Rejected

| option | why not |
| --- | --- |
| withdrawn tokens in `revoked_keys` | it leaves the imports lost, and grows without limit |
| a sequence number in each row | earlier releases could not verify the inventory |
| refusing the store after a fork | it stops every start for what a merge can repair |

## Cost

Up to 30 kB more in each commit, after the signature, where earlier releases ignore it. Their commits drop the log, so
earlier changes are then not merged. A merged change that would make the inventory invalid is logged and dropped.

## Tests

`inventory-1`, `admin-1`, `later_change_of_each_shop_outlasts_a_newer_inventory_from_a_rolled_back_store`,
`claim_in_a_proof_needs_its_tokens_signature`.
