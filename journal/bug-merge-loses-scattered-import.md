# The merge after a rollback lost a large import

Script: `runbook-5`.

## Found by

An independent model tester.

## Symptom

One import moved every second of 4,200 shops to another group. After a rollback of the store and another operator's change,
no shop had the new group, and nothing was logged.

## Cause

The signed log of changes was limited to 1,024 runs of adjacent shops, and dropped the oldest commits as a whole. A commit with
more runs than that dropped itself. Enrollments in random order could do the same.

## Fix

The limit counts commits, as the documentation says. The number of shops limits the runs.

## Cost

After scattered changes, each commit is larger: about 10 bytes for each run, so at most about 130 kB at 4,200 shops.

## Tests

The case, and `one_commit_of_scattered_shops_drops_no_run`.
