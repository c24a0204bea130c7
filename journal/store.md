# The store: one key-value interface, etcd over JSON, and detecting restores

## Problem

Promise 4 rests on one linearizable read at start-up, and on pushes never sharing a number. That has
to hold on a directory and on etcd, and after a restore from backup. An import of 4,200 shops has to
be atomic.

## Choices

**One interface for both backends**: read, list, write, single-key compare-and-swap and watch.
Numbering, history and the inventory are written once above it, and one test body runs against both.
History needs no transaction: a push copies the *current* version to `history/N` before its swap, so
only committed versions get there and concurrent writers write identical bytes.

**etcd's JSON gateway, with a blocking HTTP client.** `etcd-client` needs `protoc` at build time, and
tokio and tonic in every gateway. The gateway costs base64, a third more bytes. It works with client
certificates if the member's own certificate also permits client authentication. The price is that
etcd's role-based authentication cannot be used. gRPC was not built, so there is no comparison.

**The inventory is a base and a patch.** etcd limits a transaction to 128 operations, so with one key per
shop an import would not be atomic. The first design was one value of 469 kB for 4,200 shops, which every
enrollment wrote again. I first guessed that only etcd's quota was at risk, and compacted every 15 s. That
bounded the database, but not the Raft log, whose last 5,000 entries etcd also keeps in memory.

| three members, 4,200 shops, busy machine | enrollments | database | write-ahead log |
| --- | --- | --- | --- |
| one value, compacted every 15 s | 600 in 112 s | 75 MB | 367 MB |
| an immutable base, and a patch of up to 64 shops | 1,000 in 89 s | 9 MB | 123 MB: its two preallocated files |

The patch names its base, and is the only key that is swapped. A writer whose swap fails must not delete the
base that it proposed, because a swap that timed out may have been committed. The next generation deletes it.

**The directory is polled** every 50 ms. A user has 128 inotify instances, and a poll reads two
24-byte headers. Only a compare-and-swap takes the lock, so a hub that is paused while it reads or
records acknowledgements blocks nobody.

**Acknowledgements** are one table per hub, written at most every 100 ms. `policy status` reads one
value per hub and connector instead of one per shop.

## Detecting a restore

A backup cannot know that it is one, so each value records the identity of the store that it was
written to: etcd's cluster identifier, or the file's inode and creation time. A mismatch blocks reads
until `policy push --after-restore N`. etcd derives that identifier from the peer URLs and the cluster
token, so `store restore` sets the token to the snapshot's hash: equal on all members, and necessarily
different from the token inside the snapshot.

A rollback of whole disks keeps every identity. At first only a hub or connector whose own disk was above
the store's version refused it. One with an old disk accepted the store, and a push reused a number: it
reported success, and the running gateways ignored it. Now the operator keeps a copy too, and whoever has a
later version writes it to the store, where every start and every command reads it.

The acknowledgement tables would have served as that proof without a new key, but they are unsigned, so one
stolen hub could have blocked all pushes. A running gateway first read the proof only until its first success,
to save load, which [was a bug](bug-running-hub-ignores-rollback.md). If every disk is old, nothing can tell.

The cost is that a copied directory store needs one push before it serves.

## Faults found while writing it

- A swap that times out may have been committed, and its retry on another member then fails the
  comparison. Reading the value back is not enough: Ed25519 is deterministic, so two pushes of the same
  text produce the same bytes and would both claim the number. Each etcd value has a nonce. If a third
  writer got in before the retry, the push was committed twice, until [receipts](bug-push-committed-twice.md).
- A restored etcd cluster reuses revision numbers, so a running hub could take a later revocation
  for the inventory that it already had. The cluster identifier is mixed into the revision.
- A rename is visible before the directory is synced, so a gateway could acknowledge a version that
  a power loss then removed from the store. Readers sync the directory.

## The tests can fail

| deliberate fault | caught by |
| --- | --- |
| apply without the start-up confirmation | `versions_increase_and_converge`, `disk_above_the_confirmed_version_wins` |
| apply before the version is on disk | `versions_increase_and_converge` |
| serializable etcd reads and no nonce, in one run | `paused_member_is_skipped_and_a_minority_serves_nothing`, `etcd_numbers_concurrent_pushes_and_serves_workers` |

## A member with an old disk

Raft is unsafe if a member forgets a log entry: it and a lagging member can elect a leader that lacks a
committed version. The first design refused only an empty disk, and left an old one to three manual commands.

| option | result |
| --- | --- |
| a start counter, on the disk and in the cluster | misses a snapshot taken during the last run, which is the usual one |
| the data's inode and creation time | detects copies, but no block-level rollback |
| members compare their logs before any votes | safe with one old disk in every case, but needs a protocol beside etcd's, and all members up |
| **always rejoin as a learner when the others have a quorum; otherwise check the inode** | chosen: it does not need to detect anything in the common case |

The cost is a transfer of the database at each restart, and two voters instead of three until the promotion.
`old_copy_and_lagging_member_cannot_form_a_majority` builds the unsafe election. The two voters turned out to lose
the store with one disk, so [a barrier](bug-restart-leaves-two-voters.md) has replaced the rejoin for original data.

## A shop that starts while the store is down

It cannot know that the policy on its disk is the last one that it acknowledged, so it must not use it. A local
policy file was rejected: operators would copy the real policy there, and the shop would act on old content.
The hubs together can [bound the version](start-without-the-store.md). For the case that one is missing,
`[fallback]` can express only payment destinations and their connectors. It is off by default, because it
bypasses link rules. It waits 5 s, so that an ordinary start holds other connections instead of refusing them.
Hubs and connectors have no fallback: their peers in the pool cover them.

## Renewing credentials without a stop

The authorities' keys are never written, so the old one cannot sign the new one, and a renewal needs the usual three steps: trust both, switch,
distrust the old. Each is a command on the host, because the old peer authority is only on the members. The steps refuse a wrong order on one
host; they cannot see the other hosts. Gateways compare the files' modification times at each request, which spares three restarts of every hub.
`ureq` panics on a key that does not match its certificate, as between two copies, so that is checked first.

## Command times at `a86962d9`

The times below are of 18 samples from six runs, with 4,200 shops connected to 12 hub processes and three etcd 3.4.23
members, all on the loopback interface of one idle 32-core AMD EPYC machine, in a development build. The shops are idle
state machines in one process, with one uplink each. A run uses about nine cores.

```sh
cargo test --test operator fleet -- --ignored --nocapture
```

| command | median, s | range, s | 10,000 shops, s |
| --- | --- | --- | --- |
| `status --fleet` | 0.15 | 0.12 to 0.18 | 0.32 (0.27 to 0.34) |
| a scrape of all 12 hubs, one after another | 0.13 | 0.10 to 0.15 | 0.56 (0.55 to 0.58) |
| `policy push` | 0.16 | 0.13 to 0.18 | 0.18 (0.16 to 0.19) |
| `policy status --wait` after that, until every shop has acknowledged | 0.91 | 0.56 to 1.04 | 2.07 (1.97 to 2.30) |
| `policy push --percent 5 --hold` | 0.19 | 0.17 to 0.22 | 0.28 (0.24 to 0.29) |
| `policy push --percent 5 --watch 0s`: stage, check after 1 s, promote | 1.31 | 1.27 to 1.36 | 3.61 (2.65 to 3.63) |
| `shops import`, every row changed | 0.22 | 0.17 to 0.25 | 0.34 (0.30 to 0.35) |
| `shops revoke`, until no hub has the shop's tunnel (6 samples) | 0.30 | 0.26 to 0.30 | 0.51 (one sample) |

The last column has the median and range of three samples from one run of a release build. Four threads run all its
shops, so each verifies 2,500 copies of a policy in turn.

### Enrolling 10,000 shops

These figures are from three runs of the test `fleet_enrollment`, which the same command includes. The hubs, a
connector, the etcd members and eight enrolling devices at a time share three cores of a busy machine, and use all of
them. The enrolled shops do not connect.

| figure | median | range |
| --- | --- | --- |
| enrollments a second over a whole run | 72 | 69 to 92 |
| the same in its slowest 500 | 49 | 44 to 65 |
| the first `policy push` afterwards, which signs all enrollments into the inventory | 1.55 s | 1.37 to 1.99 |
| the next push | 0.25 s | 0.23 to 0.33 |
| `status --fleet` before that first push | 0.81 s | 0.60 to 1.14 |
| the same after it | 0.21 s | 0.16 to 0.21 |
