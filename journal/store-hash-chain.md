# Rollbacks and forks of the store: a hash chain, and six known issues

## Problem

Six known issues gave wrong answers: `trust-3`, `trust-6`, `trust-13`, `runbook-2`, `restore-1` and `recheck-7`. A design
review proposed one mechanism for them and for eleven files: a signed hash chain, persisted high-water marks, and the refusal
of a fork, with a command that resolves it.

A chain helps only a party that holds two commits to compare. So the first step was to ask who holds the evidence in each case.

| case | who has evidence when the wrong answer is given | result |
| --- | --- | --- |
| `restore-1` | the running member, but the conflict is in Raft's log, below any signed record | fixed in the members |
| `recheck-7` | two running members, which differ | fixed in the members: they refuse the fork |
| `runbook-2` | one hub, with a claim that no operator has signed | fixed: refusal, and `shops resolve` |
| `trust-3`, `trust-6`, `trust-13` | no running party | impossible, see the proofs |

All runs below are real processes in namespaces on one machine, with etcd 3.4.23.

## The members

### A diverged member served clients (`recheck-7`)

etcd answers as soon as it has a quorum, and the comparison with the other members needs that same quorum. An
[earlier attempt](bug-returning-member-diverges.md) stopped etcd on a difference, which took the correct member's quorum too.

Now the request filter serves the client port for every release of etcd, and admits only the members' certificates until the
comparison has a majority. A diverged member still votes, so the correct one keeps serving. If both have restarted, neither
serves until the third decides. The promotion moved into the filter's process, which deleted one process, and the second
way to launch etcd. The temporary etcd of a catch-up had served clients too, and no longer does.

The cost: corrected releases of etcd now pay for the relay too, and a restarted member refuses clients until its comparison ends.

### A member of an earlier restore won the election (`restore-1`)

Two restores of one backup give the same identifiers to the cluster and to its members.

| option | why not |
| --- | --- |
| a new token that the operator gives to every member | the documented command would stay unsafe |
| restore one member with a random token, and let the others join | the documented restore on each member would make three clusters |
| read the running member's list before the start (0.2.1) | a member answers nothing after a restart without a quorum |
| remove the absent members in the operator's first commit | leaves a window before that commit, and needs upgraded operators |
| **remove them before a member of a restored cluster admits clients** | |

etcd persists a removal, and refuses that identifier without a quorum too. So no write is confirmed while a member of another
restore can vote. The absent member later rejoins as a learner. This deleted the check of the member list. The cost is a wait of 5 s
if a member misses the restore. Until it rejoins, the two others are both needed, as they were before.

`restore-1` had counted a cluster that commits nothing as a pass. It now also requires that all three members recover and accept a push,
and `recheck-7` that the correct member serves throughout. Both failed on 0.2.1 in one run each: one member served version 12 of 20, and
one a revoked shop.

### What the chain cannot replace

| mechanism | why it stays |
| --- | --- |
| inode checks | a copied disk has an old high-water mark too, so they are the only evidence in `store-20` and `store-3` |
| reading a stopped member's data | in `trust-1` only that disk has the change. A mark written beside etcd would lag the confirmation, and has no content to restore |
| comparing members | diverged members can differ in enrollments alone, which no commit has signed yet |
