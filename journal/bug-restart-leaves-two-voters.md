# One lost disk during a member's restart stopped the store for good

An independent model tester found it (`store-13`, `store-6`).

## How it showed

A restarting member removed itself and rejoined as a learner. If another disk was lost in those seconds, one voter of
two remained. On a nearly full disk the learner could not start at all, so the state lasted.

## Cause

The rejoin was the defence against a rolled-back snapshot, which no check of the disk can reveal, so it ran at every
restart.

## Fix

The danger of an old disk is that its member votes for a candidate that lacks an entry which this member once
acknowledged. So before it starts, the member makes the others commit one entry without it. A majority of all members,
none of them this one, then has every committed entry and the current term. Every election needs a vote from one of
those, so the old disk is as harmless as that of a lagging member, and the membership need not change. The entry is the
deletion of an absent key, which a store over its quota accepts too.

The member then runs etcd as a child process until that answers a linearizable read, and only then replaces itself with
etcd. If the leader has seen more acknowledged than the log has, etcd exits at the first heartbeat (`tocommit is out of
range`, `raft/log.go` of 3.4.23). It also exits with damaged data or a removed identifier. In those cases, and for
absent data or a copy, the member rejoins as a learner: its disk is the one that was lost. Before that it checks the
free space. `store run` also locks the member's directory, and `--trust-disk` writes nothing before the checks.

## What no design can do

Let member 3 lag, and let member 2 never return after a power failure. If member 1's disk was rolled back to before a
write of members 1 and 2, both remaining disks are bit for bit those of a run without that write, in which they must
serve. Only a third party can tell the runs apart. The hubs and the operator are that party: their signed copies [block
such a store](bug-running-hub-ignores-rollback.md) and [restore its inventory](bug-revocation-undone-after-rollback.md).
So is member 2, [if it does return](bug-returning-member-discards-confirmed-push.md).

## Cost

etcd starts twice at each restart. A restart no longer transfers the database.

## Tests

`store-13`, `store-6`, `disk_that_is_lost_during_another_members_restart_loses_nothing`, and for snapshots
`rolled_back_snapshot_elects_no_member_that_lacks_a_confirmed_push` and
`member_with_a_rolled_back_snapshot_recovers_unaided`. `store-13` now also cuts the power at the new log line, as the
old one no longer appears.
