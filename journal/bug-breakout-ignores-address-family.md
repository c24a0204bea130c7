# Breakout sent IPv6 to an uplink that has only IPv4

Found by an independent model tester: `uplinks-16`.

## Symptom

Guests' IPv6 connections timed out without an error, although another permitted uplink had IPv6.

## Cause

The choice of uplink ignored the address family, and the kernel's `ENETUNREACH` was only logged.

## Fix

That error marks the uplink as lacking the family for 1 s, and the packet takes the next uplink, or is refused. A flow
that has had a reply on the uplink stays, because a short flap removes the route too.

## Cost

One failed write per second and family while such flows run.

## Tests

The case; `flow_without_a_reply_avoids_an_uplink_that_has_no_route`.
