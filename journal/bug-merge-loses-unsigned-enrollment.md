# A rollback lost unsigned enrollments, and a rotation revived a withdrawn token

Independent model testers found these: `inventory-2`, `trust-4`, and the lead behind `inventory-3`.

## How it showed

| case | after a rollback or a restore of the store |
| --- | --- |
| `inventory-2` | An operator with old files issued a token for a shop that had enrolled meanwhile. The shop was pending again. |
| `trust-4` | The operator replaced a token that a replacement device had used. Gateways with empty disks admitted the previous device. |
| `inventory-3` | An operator with old files rotated the key. A token that the lost changes had withdrawn worked again. |

## Cause

An enrollment has only its token's signature until the next commit. A client dropped it with that token, because it could
not tell a lost enrollment from one that a stolen hub had made with a withdrawn token. It also ignored all that a retired key
had signed, and a rotation erased the log of changes.

## Fix

The two runs do differ, in what the operator knew when it replaced the token, so each commit now signs that: the sequence
numbers of the commits in its branch, and which of them changed a store that counted as restored. A claim in another branch
counts as an enrollment if this branch has never had its token, or has replaced it in a restored store. In an intact store
the commit fails if the token has a claim, so a later one is a forgery. Hubs that know different claims unite them in the
store's proof.

An earlier analysis called `trust-4` impossible, as a thief with the token and a hub could present the same claim. But that
token was valid until the store was lost, so the run equals one in which the thief used it just before.

A rotation keeps the log, with no number above its own. A branch of a retired key can withdraw an unused token from before
the rotation, and nothing else. That admits no device, so a thief gains at most that the operator must issue a token again.

## Rejected

| option | why not |
| --- | --- |
| log which token each token replaced | a second `shops token --all-pending` hides that the branch never had the first |
| let each client keep every claim that it has verified | a hub with an old disk verifies a claim of a token that the lost branch has withdrawn |
| withdraw all tokens at a rotation | it stops a rollout of devices |

## What no design can do

Let a token be in the snapshot, let its claim be lost with the rollback, and let an operator replace it before any client has
shown the rollback. The store and the operator are then as in a run with no rollback and no claim, in which SHOP-5 requires
that a claim from a stolen hub enrolls nothing. Gateways that have seen the claim still keep the previous key revoked.

## The same merge

- It gave up no change that conflicts with the policy. A merged shop with a hub's name then made every later change invalid.
- It kept the inventory's version, so a shop took an unmerged hub's entry as equally new. It now uses the next number.
- A rejected inventory was logged at each read, four times a second. Now only a change of the cause is.

## Cost

The log grows by up to 6 kB, and each commit reads the policy once more.

## Tests

The three cases, `merge_undoes_no_enrollment_or_revocation`,
`claim_in_a_proof_counts_only_if_no_intact_store_has_withdrawn_its_token`,
`unsigned_enrollments_of_different_hubs_reach_every_client`, `retired_key_withdraws_only_tokens_from_before_the_rotation`,
`merge_adds_no_shop_with_the_name_of_a_hub`, `merged_listing_has_a_version_between_those_of_two_commits`.
