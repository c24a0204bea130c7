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

All runs below are real processes in namespaces on one machine, with etcd 3.4.23. The members' cases also ran with 3.5.30.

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
restore can vote. The absent member later rejoins as a learner. The cost is a wait of 5 s if a member misses the restore.

An independent test found two regressions of the bare removal. Both cases pass on 0.2.1.

| case | cause | fix |
| --- | --- | --- |
| `restore-2` | five members shrank to three, so two disks confirmed a push | a *placeholder*, a voter with a new identifier, takes each removed member's address |
| `restore-3` | a restored member that started late needed both others to rejoin, so one lost disk ended the store. A backup needs a quorum too | without a quorum, it starts as its placeholder if its data still has Raft's first term, and so has never voted |

The first attempt recognized a placeholder by its missing name, but a restored member has none either, so every restore stalled. The late
member now compares the listed identifier with that of its data. It reads the list from a peer port, which answers without a quorum.

`restore-1` had counted a cluster that commits nothing as a pass. It now also requires that all three members recover and accept a push,
and `recheck-7` that the correct member keeps serving. Both failed on 0.2.1 in one run each: one member served version 12 of 20, and
one a revoked shop.

The first form of that check in `recheck-7` failed in 2 of 20 runs, with no wrong answer. In the run whose log was kept, the case had
stopped the second member before the correct one had compared its data, so both running members refused clients. The case now waits for
that comparison.

### What the chain cannot replace

| mechanism | why it stays |
| --- | --- |
| inode checks | a copied disk has an old high-water mark too, so they are the only evidence in `store-20` and `store-3` |
| reading a stopped member's data | in `trust-1` only that disk has the change. A mark written beside etcd would lag the confirmation, and has no content to restore |
| comparing members | diverged members can differ in enrollments alone, which no commit has signed yet |

## The inventory

### Options

| option | result |
| --- | --- |
| refuse every fork until a command merges it | Not built. The command needs the whole merge, which 14 cases check, so no code goes. Meanwhile gateways would serve a shop that the other branch has revoked, unless they merge too, and a starting hub would wait for an operator |
| a chain of operations, replayed on the lost branch's inventory | Not built. The lost branch's operations are gone from the store, so their order against the other branch is unknown. A lost revocation after an imported key would lose (`key_that_a_later_change_of_the_other_branch_replaces_is_revoked`). Every gateway would have to keep and relay the operations |
| clients walk one stored record per commit | Not built. A rollback removes the records that the walk needs, and a gateway's role cannot read a new prefix |
| chain the policies too | Not built. A version number is already a high-water mark, and two policies have no merge: `--after-restore` is their refusal and their command |
| **each commit signs its ancestors' hashes; merge what the commits decide, and refuse the rest** | kept |

A client's high-water mark is now a set of commits. It adds those of the store and of the proof, and drops each that a
descendant covers. The inventory is a function of that set and of the claims (`merge.rs`), and the client writes to the proof
whatever the store lacks. This replaced the state that each client had accumulated and stored (lost shops, lost branches, derived
changes), the rules that chose one branch for the proof, and the separate history of tokens. The rules of the merge stayed: each of
them is a case.

The first guess was that this would halve the code. It did not: the merge's files had 1,433 lines, and have about as many with
disputes and the reader of 0.2.1's records. The whole store, without tests, went from 6,811 lines to about 6,880.
What it gains is the exact ancestry:

- A fork is detected, and logged, even if it changes nothing. A change that a conflict drops is logged by every client, the operator too.
- An ordinary commit needs no merge. Before, each gateway merged it with its predecessor, shop by shop.
- Two branches with one sequence number, as when the operators' clocks are behind, are told apart and ordered alike everywhere.
- The proof has all lost branches at once.

No regression case of the merge changed. The commands take about as long as before, and a push up to twice as long. These are seconds
for 20,000 shops in a directory, on one core, in three alternating runs of development builds:

| command | 0.2.1 | the chain |
| --- | --- | --- |
| `shops import` | 0.20 to 0.24 | 0.20 to 0.26 |
| `shops token --all-pending` | 0.44 to 0.56 | 0.42 to 0.81 |
| `shops revoke` | 0.20 to 0.25 | 0.18 to 0.29 |
| `shops list` | 0.11 to 0.12 | 0.11 to 0.20 |
| `policy push` | 0.11 to 0.15 | 0.18 to 0.31 |

### A replaced device returned (`runbook-2`)

[Two runs are equal](bug-replaced-device-returns-after-new-token.md) for every gateway: a rollback has hidden an enrollment, or a
stolen hub presents a leaked token that the operator has replaced. Believing the claim lets a thief revoke a key, and ignoring it
undoes a revocation. The earlier entry missed that the operator can tell the runs apart. So gateways now admit neither device, and
`shops resolve` decides. Nothing irreversible happens before that.

The cost: a thief with a hub's credentials and a replaced token can suspend that one shop, while it has another unused token, until one
command. The operator was already replacing its device. A wrong answer is worse than that stall.

A retired key cannot start a dispute, as its thief could invent tokens. So a rotation is refused while one is open.

### Records for operators' keys and an audit trail

A record's body is opaque bytes to the signature and the hash, and clients relay it unchanged. A later release can append the
signer's key and role, and the hash of an audit entry, and gateways of this release still verify and merge the commit
(`appended_field_of_a_later_release_is_verified_and_hashed`). Another signer needs a new variant of `CommitRecord`.

- Keep the values before and after in the entry, under a key of its own, and only its hash in the record. Every gateway reads the record at
  every commit, and an import of 20,000 shops has megabytes of values.
- Give an entry the hashes of its parents' entries, so that the trail verifies without the records, which the store does not keep. A
  merge has several parents. A rollback leaves a gap, which the operator who signed the entries can fill.
- A push can name its inventory's commit and its entry in an appended field of `PolicyMetadata`.
- A record has at most 1,024 ancestors of 11 bytes, and about 10 bytes for each run of shops with one time. The proof has up to five
  whole inventories, and etcd takes 16 MiB, so by estimate only three or four branches of 20,000 shops fit.

### Releases

`CommitRecord` extends the encoding of 0.2.1's optional log, so files, proofs and stored values keep their layout. A program of 0.2.1
verifies a new commit's inventory, and takes its record for absent. It then keeps revocations after a fork, but merges nothing else until
a new operator signs the merge. Its own commit restarts the chain. `fork-1` runs both releases on one store.

An independent test found two losses there. A hub of 0.2.1 writes a lost commit to the proof without its record, and the next push named
it as a parent without having merged it (`fork-3`). So an ancestor without a hash no longer covers the commit with its record. And the file
listed only the revocations that its other commits did not show, which 0.2.1 does not read (`fork-4`). It now lists all.

## Proofs

Each proof gives two runs in which everything that a running party can read is equal, chain and high-water marks included. One run
requires an answer, and the other forbids it. A chain cannot differ between them: it is data on the same disks.

| case | the party that answers | run A requires it to answer | run B forbids the same answer |
| --- | --- | --- | --- |
| `trust-3` | a hub with an empty disk, and a store whose chain ends in a version by the configured key | a new hub of a deployment that has never rotated must start | the store was rolled back to before a rotation, and a thief has pushed. Every holder of the rotation is stopped |
| `trust-6` | members 1 and 3, with the log up to version 1 | member 2 was destroyed in a power failure, and a majority must serve (`store-16`) | members 1 and 2 confirmed version 2 after member 3 had stopped and member 1's snapshot was taken. Member 1 is rolled back, and 2 is down |
| `trust-13` | a shop with the disk of version 2, which reaches every hub and connector of version 2, and no store | version 2 is current, and the shop must start (`trust-9`) | a forced push has replaced them while they were cut off. The shop acknowledged it before its disk was rolled back, and the new hub is down |

A deterministic party answers alike in both runs, so it breaks a promise in one. What is left is to prevent run B from confirming the later version:

- `trust-3`: only by changing each gateway's configuration in a rotation. That is the operator's option, and `rotation-1` checks it.
- `trust-6`: only by confirming a push on all members, so that one lost member stops all pushes.
- `trust-13`: only by withholding the acknowledgement until an old gateway has the version. If they are destroyed, that is never. A lease
  would bound the wait, but also end starts without the store after that time. `recheck-1` is the price of the part that can be prevented:
  a connector that the push keeps must move before the shop acknowledges. It is a stall that one push ends, and stays open.

The three cases stay as expected failures, so that they show the boundary.
