# A second operator undid a revocation after a rollback of the store

An independent model tester found it (`store-2`, `store-7`).

## How it showed

The store's disks were rolled back to before a revocation, and another operator imported a shop. Every gateway admitted
the revoked key again. Likewise, after a restore to before a key rotation, an operator who had changed no shop could not
push with the current key.

## Cause

The wall clock numbers each inventory, so a change of an old one outranks a newer one. Gateways with the newer one only
logged that, and an operator saved a copy only after a change of their own.

## Fix

A client whose copy is newer than the store's writes it to `acknowledgements/newest-inventory`, and every client uses
the newest one that the current key has signed. A client also keeps each revoked key that a newer inventory lacks, and
the next commit signs it again. Operators save their copy at every read, and the enrollment service loads its hub's. A
command that would replace an invalid inventory first verifies the store's policy, so the files of another deployment
change nothing.

## What remains, and what failed

If the second operator commits before any holder of the newer inventory has read the store, this merges only the revoked
keys. [A log of changes](bug-second-operator-loses-changes.md) merges the rest.

The first draft wrote its copy as soon as the store lacked one, which can make `rm -r` of a directory store fail.
Gateways now wait 1 s in that case.

A key that an enrollment has revoked has no signature of the operator until the next commit (`backup-2`). Each client
that has seen the enrollment keeps the revocation, and so does the operator's copy after any command. If no command ran
in between, and the token is replaced while no gateway with its disk runs, a gateway with an empty disk admits that key
until the new token is used. Taking such revocations from a proof was rejected: a stolen hub and a replaced token could
then revoke a shop's key.

## Cost

One more request per full read of the inventory. `inventory.signed` can have a second record, which earlier releases
ignore.

## Tests

`store-2`, `store-7`, `second_operator_starts_from_the_inventory_that_a_hub_has_kept`,
`revocation_outlasts_a_newer_inventory_from_a_rolled_back_store`, `proof_with_another_signature_revokes_nothing`,
`operator_of_another_deployment_changes_no_inventory`.
