# The only member with a confirmed push discarded it

An independent model tester found it (`trust-1`).

## How it showed

Members 1 and 2 confirmed a push while member 3 was down. All stopped, and member 1's disk was rolled back to a snapshot.
Members 1 and 3 elected a leader. When member 2 returned, the push was gone.

## Cause

Raft trusts the leader's log, so member 2's data served only to catch up. Its catch-up was also checked with a read, which
a member with conflicting committed entries answers from its own, diverged data.

## Fix

Before each start, a member runs etcd with `--force-new-cluster` on a copy of its data, and saves the signed state. Once the
cluster answers, it writes what that lacks: the policy itself if the cluster's is one of its 15 predecessors, and otherwise
the proof of a rollback; the inventory as a proof, which clients merge; and the enrollments. It then rejoins as a learner. The
state must be saved before the start, because members 1 and 3 can win the election while member 2 runs (`trust-5`).

`--force-new-cluster` drops entries above the commit index on the disk, and etcd syncs that index only with the next entry.
So each commit of an operator is followed by an empty entry. A member now counts as caught up only after a write through it.

## Two promises conflict (`trust-6`)

| run | members 1 and 3 | member 2 | promise |
| --- | --- | --- | --- |
| A | 3 lags, and 1 is rolled back to before the push | down | STORE-2: they must not serve version 1 |
| B | no push took place; both have original data | destroyed in a power failure | STORE-2 and STORE-3: they must serve version 1 |

The two disks are equal in both runs, as member 3 never saw the push and the snapshot predates it. Waiting for member 2 blocks
run B for good, and with it every hub that the power failure has restarted. A timeout only makes run A longer. Confirming a
push only on all three members makes the runs differ, but then one lost member stops all pushes, against STORE-2.

One design is safe in run A: after a start without a quorum, wait for all members, and give the operator an override. It was
rejected because it gives up run B's unaided restart. One dead member and one restart would stop the store, and with it every
hub that starts, whereas run A needs a rolled-back disk, a lagging member and a third one down at once.

## The same start

The check for a file copy compared creation times across boots, so a clock that was set back made original data count as a
copy. So did a `chmod` or a hard link of only the files. Both blocked the start after a total power failure. A marker file
now names the link's inode, and shows a change of every file's attributes. The clock's case was read, not run.

## Cost

Each start of a member copies its data and runs etcd once more. Each push and each change of the inventory takes one more write.

## Tests

`trust-1`, `trust-5`, `copies_are_recognized_and_changes_of_attributes_are_not`.
