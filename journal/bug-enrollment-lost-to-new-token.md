# A new token undid an enrollment that had succeeded

An independent model tester found it (`store-10`).

## How it showed

A device enrolled between the read and the commit of `shops token`. The commit dropped the enrollment, and the replaced
device's key worked again.

## Cause

The commit compared only the inventory's revision. Enrollments have their own keys.

## Fix

A commit that removes unused tokens, as `token`, `revoke` and `import` can, also compares the key of each one's claim.
Above 64 tokens it compares the announcements' key instead, because etcd permits 128 comparisons. A hub confirms an
enrollment only if the token still exists after it has written both keys, so one of the two always fails and starts
again.

## Rejected

Comparing the announcements' key in every commit would let a series of enrollments, or one stolen hub, block all
revocations. A repair after the commit loses the enrollment if the command dies first.

## Cost

Such a commit makes one more read per token. One that replaces over 64 tokens starts again whenever any device enrolls
meanwhile.

## Tests

`store-10`, and `commit_that_removes_tokens_keeps_an_enrollment_made_after_its_read` with 1 and 100 shops.
