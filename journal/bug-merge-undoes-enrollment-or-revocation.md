# The merge of a rolled-back inventory undid enrollments and revocations

An independent model tester found `staging-1`, `staging-2` and `staging-5` to `staging-7`.

## How it showed

After a rollback and a second operator's change, a shop with a replaced device was revoked (`staging-1`), an enrolled shop
was pending (`staging-5`), or a withdrawn token enrolled a device (`staging-2`, `staging-6`, `staging-7`).

## Cause

- A commit logged the claims and merged changes that it only signed as its own changes, so they overrode later ones.
- Identity and token were merged as one, so a new token carried its branch's stale identity.
- Any client with a lost change overwrote the store's one proof, and could write its own only in its first read.
- A change that restored the signed value was not committed, so the lost change applied again.
- A conflict of prefixes dropped every lost change of the shop.

## Fix

A merged change keeps its sequence number. An enrollment has the number after its token's, and commits leave that free.
Identity and token have separate logs. A revocation changes both, and becoming pending changes no identity, so a second
import of a shop keeps its key too. A conflict of prefixes drops only a shop's listing. A commit compares with the
merged inventory, which is what the operator saw.

Each client keeps up to four inventories with lost changes on its disk until a commit has those. It writes the newest as
the proof, unless the store has a newer one that still proves a lost change.

Enrollments that no commit has signed have [their own entry](bug-merge-loses-unsigned-enrollment.md).

## Cost

The log takes up to 30 kB instead of 20 kB. Enrollments with tokens of one commit share a sequence number, so a full log
drops them together. With three branches, the oldest reaches other clients only after the next commit.

## Tests

The five cases, `merge_undoes_no_enrollment_or_revocation`, `revocation_reaches_every_client_in_any_order_of_proofs`,
`conflict_of_prefixes_keeps_a_lost_enrollment`, `revocation_that_restores_the_signed_value_overrides_a_lost_token`.
