# A service with `::/0` made a shop lose its default route

Found by an independent model tester: `input-11`.

## Symptom

After such a push, an IPv6 uplink worked for one router lifetime. No later push reached the shop. With `0.0.0.0/0`, a DHCP
server on the shop's host could not answer by broadcast.

## Cause

The rules drop what arrives on an uplink for an intercepted prefix, and `ff02::1` was in one.

## Fix

A shop takes the link-scoped addresses out of all intercepted prefixes. No router forwards them, so none can leak.

## Tests

The script.
