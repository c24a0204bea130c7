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

etcd's `HashKV` was not used, as it covers only the revisions since the last compaction, 15 s ago. A random cluster token for
each restore is impossible, because the members restore independently and must agree on it.

## What remains

A member with a higher term still wins if it starts before the others have a quorum, or if the copy is skipped for lack of space.
An independent model tester showed the first as `recheck-2`, which stays open. Comparing terms with a single running member
does not help: after a power failure, a member that is ahead of a lagging one has a higher term too, and must be elected.
A fix needs a cluster identifier that differs for each restore, so the operator would have to give all members one new token.
No code was tried.

A diverged member answers clients until the comparison has a majority. While a third member is down, that lasts until it
returns (`recheck-7`, open, from an independent model tester): two members that differ cannot tell which of them is right.
Closing both client ports would be safe, and would stop the store for that time. No code was tried.

## Cost

Each start of a member lists the keys on two members, twice.

## Tests

Both cases.
