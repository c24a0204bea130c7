# A restart releases a withheld acknowledgement

Script: `review-3`. This bug is open.

## Found by

An independent model tester.

## Symptom

A shop acknowledged version 3 right after a restart, although no hub of version 2 had it. With its disk of version 2, it
later acted on that.

## Cause

`inform_previous_hubs` takes the disk's policy for the previous one, and the disk already has the unacknowledged
version.

## Next step

No fix was tried. Store the hubs of the last acknowledged version, and hand them over in an upgrade.

## Tests

The case, which is expected to fail.
