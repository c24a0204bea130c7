# With etcd 3.4.16, a member with a lost disk never rejoined

Script: `runbook-1`. It needs that release of etcd, so it is not among the regression cases.

## Found by

An independent model tester.

## Symptom

After over 5,500 writes, a learner gets a snapshot. It was promoted, answered `invalid auth token` to every client, removed
itself after 30 s, and repeated that at each start. etcd 3.4.23 is not affected.

## Cause

That release accepts no token until its restart if a snapshot has turned its authentication on. `promote` took the failed
write for a stall, and the removal discarded the data, so the next start needed a snapshot again.

## Fix

A member that refuses tokens for 5 s while the others can write stops etcd and keeps its data. Its unit starts it again.
A member also no longer removes itself while the others need its vote for their quorum.

## Tests

`member_that_refuses_tokens_is_stopped_and_stays`.
