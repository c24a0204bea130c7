# A returning member diverged from the others for good

Scripts: `runbook-3` and `runbook-4`. Both were regressions since `23df9d0`, which always rejoined as a learner.

## Found by

An independent model tester.

## Symptom

| script | trigger | result |
| --- | --- | --- |
| `runbook-3` | a rolled-back and a lagging member elect a leader in the term of entries that only the third has | the third logged `the member votes`, and served an old policy and a revoked shop |
| `runbook-4` | one backup is restored twice, the second time without one host | that host's member was elected, and undid confirmed pushes |

## Cause

A member with its original data stays a voter, and a read and a write through it counted as proof that it had caught up.
Raft's log matching assumes one leader per term, which neither trigger preserves. Two restores of one backup also give
the cluster the same identifier, and an election compares terms before anything else.

## Fix

- The copy of the data that each start reads also gives its term. If that is above the other members', it rejoins as a
  learner without ever starting with that data.
- After catching up, a member compares its revision, its keys' revisions, the policy and the inventory with those of the
  others, at one revision. It rejoins if a majority differs. This also runs after a start without a quorum.
- Without the others' quorum (`recheck-2`, from an independent model tester), a member reads each running member's local
  member list, which needs no login. It waits for their quorum if that list has no client URL for it, and has a lower term.
  A restore clears those URLs, and a member publishes its own when it first has a quorum. The term alone is no evidence:
  after a power failure, a member that is ahead of a lagging one has a higher term too, and must be elected.

etcd's `HashKV` was not used, as it covers only the revisions since the last compaction, 15 s ago. A random cluster token for
each restore is impossible, because the members restore independently and must agree on it.

## What remains

Both cases were [fixed later](store-hash-chain.md#the-members).

A member with a higher term still wins if no other member answers at its start, as etcd answers nothing after a restart
without a quorum (`restore-1`, open). It also wins if the copy is skipped for lack of space, or if the running member takes
over 1 s to list the members. By the code, an equal term with a longer log is not detected either. A complete fix needs a
cluster identifier that differs for each restore, so the operator would have to give all members one new token.

In `restore-1`, either member 1 diverges and serves an old version, or etcd runs on both members and commits nothing, which
the case counts as a pass. The third member's start did not end that stall in the 3 runs that tried it. On a loaded host, the
stall showed in 2 of 24 runs before the check of the member list, and in 9 of 19 with it. The check held no member back in the
two stalled runs whose logs were read. The cause of the stall, and of that difference, was not traced.

A diverged member answers clients until the comparison has a majority. While a third member is down, that lasts until it
returns (`recheck-7`, open, from an independent model tester): two members that differ cannot tell which of them is right.

## Failed attempt at `recheck-7`

`promote` stopped etcd when one member differed and no majority agreed. The case then passed in 2 of 2 runs, but only because
it does not restart the member. With a restart after each exit, as the service does, the member started 3 times in 50 s and
served the revoked shop in 3 of 9 reads: the comparison needs a quorum, and etcd serves clients as soon as it has one.
The correct member lost its quorum at each exit, and answered 2 of 9 reads. The change was dropped. A fix must keep
clients out until the comparison ends, on etcd releases without the request filter too, and would stop the store during a tie.

## Cost

Each start of a member lists the keys on two members, twice. A start without a quorum takes up to 1 s longer for each
member that listens and does not answer.

A member also waits, needlessly, if the only other running member has been partitioned since before its first start, and has
not restarted. The third member's return ends that, as does stopping and starting both. This follows from the code, and was not run.

## Tests

`runbook-3`, `runbook-4`, `recheck-2`, and `only_a_higher_term_of_an_unpublished_member_is_from_another_cluster`.
