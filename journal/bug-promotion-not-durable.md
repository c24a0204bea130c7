# A power failure undid a learner's promotion

An independent model tester found it (`store-16`).

## How it showed

After `the member votes` on a quiet store, a power failure left two intact members that both waited for the third.

## Cause

etcd stores that an entry is committed only together with the next entry, and applies a change of membership only once
it is committed.

## Fix

After the promotion, the member commits an entry through its own client port. Only then does it delete its old data and
log the line, which therefore also means that it answers clients.

## Cost

None.

## Tests

`store-16`, and `promotion_of_a_learner_outlasts_a_power_failure`, which deletes the disk first because [a plain
restart](bug-restart-leaves-two-voters.md) has no promotion any more.
