# A restart released a withheld acknowledgement

Scripts: `review-3`, and `trust-10` for a reload.

## Found by

An independent model tester.

## Symptom

A shop acknowledged version 3 right after a restart, although no hub of version 2 had it. With its disk of version 2, it
later acted on that.

## Cause

`inform_previous_hubs` took the disk's policy for the previous one, and the disk already had the unacknowledged
version. After a reload the version is also confirmed before any hub has answered, and only an answer started the hold.

## Fix

Before a shop replaces `policy.signed`, it copies that file to `previous-policy.signed`, unless a copy exists. The
acknowledgement of the disk's version removes the copy. A new process takes the copy as its previous policy, and withholds
the acknowledgement until hubs have answered. A crash can only leave a copy for too long, which prolongs the hold.
Earlier releases ignore the file, and the handover's format is unchanged.

| rejected option | reason |
| --- | --- |
| write the version only when it can be acknowledged | the guard at the next boot would lack its services, and the shop its hubs and a rotated key |
| write the hubs after each acknowledgement | a crash before that write leaves those of an even older version |

The `state_directory` problem of a shop that withholds an acknowledgement blamed only the disk. It now names both causes.

## Cost

One more synced write for each version on a shop.

## Tests

Both cases, and `shop_keeps_its_previous_policy_until_the_acknowledgement`.
