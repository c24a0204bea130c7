# A UDP forward wrote no reply to a link-local client

Found by an independent model tester: `retest-2`. `23df9d0` has it too.

## Symptom

A client with a link-local address got no replies, unless its LAN had the host's first route to `fe80::/64`.

## Cause

The check for a resolved next hop left out the address's scope, and waited for a neighbor on the wrong interface until each
reply expired.

## Fix

The route query and its cache include the scope.

## Cost

None.

## Tests

The case.
