# Operators, roles and the audit trail

## Problem

In a trial as a retail chain's engineer, a model pushed under another name by setting `NESTGATE_OPERATOR`. Imports, tokens and
revocations left no record, and whoever could diagnose a shop held the key that changes everything.

The options below were compared on paper. Only the chosen ones were built.

## Who signs a policy

| option | result |
| --- | --- |
| each administrator signs with an own key, and a chain of operator lists leads from the configured key | Every use of "the signer" in the merge and in rollback detection becomes a set. A second administrator would be refused until the last shop of 0.2.1 is upgraded, which takes weeks |
| a list in the policy's text | A rollback would bring a removed operator back |
| administrators copy `policy.key`, and also have an own key | Each removal needs a new file on every other administrator's machine |
| **the policy key is encrypted to each administrator's own key, inside the inventory's commit** | kept |

Gateways verify as before, so those of 0.2.1 enforce an administrator's removal too: it is a rotation. The encrypted keys are in the
same commit as the rotation, so an interruption locks nobody out. The first addition rotates too. Otherwise the second administrator
would get the first one's own key, and could sign as `admin`. It also shuts out the commands of 0.2.1, which would drop the list.

The cost: gateways cannot tell administrators apart. A modified client can commit without a record. The trail shows that, because each
record names the state before and after it by number and hash, but it cannot say who it was. Numbers alone were the first plan. With
them, an administrator could have reused another's record of a failed push.

## The helpdesk's tokens

A token is a change of the signed inventory, and it can replace a device.

| option | result |
| --- | --- |
| the helpdesk signs commits, and gateways check the difference | A gateway with an empty disk has no parent to compare with |
| administrators issue tokens in advance, encrypted to the helpdesk | No record of who used one, and no expiry from its issue |
| the helpdesk writes requests under its own prefix | Neither an etcd role nor a file mode permits adding without deleting |
| **a hub stores the signed request, and every gateway checks it** | kept: the helpdesk needs no write access in either store |

A request names the commit that it applies to, and the next commit signs its tokens into the inventory. The first plan let it apply by
the times of the merge. A commit that had read the requests just before a hub confirmed one could then void it silently. The marker key
and the commit's precondition close that race, as they do for enrollments. After ten attempts a commit ignores the marker, as a
flood of requests would otherwise prevent its own operator's removal.

A hub relays a diagnosis encrypted, so it cannot see a capture. The shop therefore demands a hub's signature over the exchange's hash
and the command. An administrator needs none, so that captures work with hubs and shops of 0.2.1.

Hubs and connectors of 0.2.1 would not admit a device with a requested token. They report no release to the store, so this release
repeats its own acknowledgement under a second name, and the absence of that entry is the evidence.

## The trail

It follows the plan of [store-hash-chain](store-hash-chain.md): the values are under a key of their own, and the commit or the policy has
only that key, which contains the hash. The directory cannot write two keys atomically, so the record comes first, and an interrupted
command leaves an `unconfirmed` one. `commit_inventory` computes the differences itself, so no command can forget its record.

## Cost

Seconds for 20,000 shops on two cores of a busy machine, on loopback, in three alternating runs. "Before" is a release build without LTO,
and "after" a development build, which also has labels.

| command | directory, before | directory, after | etcd, before | etcd, after |
| --- | --- | --- | --- | --- |
| `shops import` | 0.30 to 0.39 | 0.30 to 0.36 | 0.37 to 0.44 | 0.44 to 0.48 |
| `shops token --all-pending` | 0.55 to 0.85 | 0.65 to 0.71 | 0.73 to 0.79 | 0.64 to 0.87 |
| `shops revoke` | 0.27 to 0.31 | 0.28 to 0.36 | 0.35 to 0.43 | 0.31 to 0.32 |
| `policy push` | 0.22 to 0.38 | 0.16 to 0.19 | 0.32 to 0.38 | 0.25 to 0.28 |
| `operators add` | | 0.28 to 0.32 | | 0.43 to 0.46 |
| `operators remove` | | 0.34 to 0.37 | | 0.56 to 0.73 |
| the helpdesk's token for one shop | | 0.51 to 0.59 | | 0.55 to 0.65 |
| the helpdesk's tokens for all | | 1.35 to 1.39 | | 1.40 to 1.59 |
| `audit --json`, after all but the removal | | 0.67 to 0.83 | | 0.70 to 0.92 |

Compressed, the import's record has 126 kB, and that of all tokens 280 kB. The helpdesk's has 1.7 MB, as gateways need its whole keys.

## An independent test

A model that had not written the code found these. Each has a test now.

| fault | fix |
| --- | --- |
| A client that found two requests at once ordered them by the operators' clocks. With a clock 60 s ahead, a replaced token became valid again. A backdated request that gave a used token to another shop left the first shop pending, so the helpdesk could replace its device | Each request for tokens has an index, which the hub requires to exceed all that it has. A check for duplicate tokens would have fixed only the second half |
| Two equal pushes in one millisecond had one record, which the loser deleted | A nonce |
| A removed administrator who became a viewer deleted the trail, with the old password and the viewer's certificate, which was the gateways' | Readers have their own certificate, with which the request filter passes no write. Refusing only the administrator's login would have left the gateways' password, which derives from it |
| Repeating an administrator's interrupted removal wrote no new credentials | The command reads from the trail whether they are due. That also copies the removed operator's records, which a restore had lost for good |

## What is left

- `metrics.token` is shared, so a removed operator reads the status until it is replaced.
- A renewal keeps etcd's passwords, so a removed administrator who steals a hub's certificate can write the whole store.
- Whoever can read a directory store can hold its lock. A private lock file would not exclude the writers of 0.2.1.
- A rollback of the store that a commit follows before any gateway has written a lost request again loses that token, and its enrollment.
