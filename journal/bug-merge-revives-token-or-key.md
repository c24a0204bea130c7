# The merge of a rolled-back inventory revived a token or a key

An independent model tester found `console-4`, `console-5` and `console-6`.

| case | how it showed | cause | fix |
| --- | --- | --- | --- |
| `console-4` | A replaced token enrolled a device. | A conflict of prefixes dropped any change of the first of its two shops. | It drops the listings of both first, then identities, then tokens. A conflict of keys keeps the listings. Past 64 conflicts, only the listings go. |
| `console-5` | A confirmed revocation lost against an earlier enrollment. | A command was logged only by its effect, and the rolled-back store had the shop as revoked already. | A revocation and an imported row always get a sequence number. |
| `console-6` | An old file enrolled a shop that the merge had revoked. | The key that lost the merge was not added to the revoked ones. | It is, whichever branch has it. |

## Cost

An import or a revocation that changes nothing is a commit too.

## Tests

The three cases, `key_that_a_later_change_of_the_other_branch_replaces_is_revoked` and
`unchanged_import_overrides_an_earlier_lost_one`.
