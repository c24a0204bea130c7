# One device's closed connections took all of a connector's TCP ports

Found by an independent model tester: `sockets-10`.

## Symptom

Through a forward, or with `preserve_source = false`, one device's short connections left every ephemeral port toward the payment
server in `TIME_WAIT`. The other shops' payments were reset for up to 60 s.

## Cause

The kernel selects no port that is in `TIME_WAIT` toward the same server, and closed connections count against no share.

## Fix

When eight windows of the range are full, the connector binds a port itself. Linux then replaces a connection in `TIME_WAIT`, as
it already does for preserved source ports. It uses only the last quarter of the range for that, because the kernel gives an
explicitly bound port to no other program's `connect`.

A share of the closed connections, as for UDP ports, would instead refuse a busy device for a minute.

## What remains

The replacement needs TCP timestamps. A server without them can still be exhausted at about 470 connections a second.

## Tests

The case, and `reusable_ports_omit_the_reserved_ones`.
