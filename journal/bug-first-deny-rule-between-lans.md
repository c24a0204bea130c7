# The first deny rule between a shop's LANs did not end an open connection

Found by an independent model tester: `access-5`.

## Symptom

A guest's connection to a till went on after the push, if the till sent the next segment. An allowed connection was
blocked in the opposite case.

## Cause

Connection tracking began with the rule, and took the next sender in each open flow for its opener.

## Fix

A shop with several LAN interfaces, or several prefixes in one family, tracks connections from its start and while it is
stopped. A flow that is older than the first start of this release still gets the opener that tracking sees first.

## Cost

Such shops run the kernel's connection tracking without deny rules too. Its CPU time was not measured.

## Tests

The case, which now also checks the allowed connection.
