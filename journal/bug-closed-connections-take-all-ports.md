# One device's closed connections took all of a connector's TCP ports

Found by an independent model tester: `sockets-10`.

## Symptom

A device opened and closed connections through a forward. Every other shop's payment to that server was then reset for 60 s.

## Cause

Without a preserved source, each connection takes an ephemeral port, which `TIME_WAIT` holds after its end. Only UDP ports
had shares.

## Fix

When eight windows of the range are full, the connector binds a port itself. Linux then replaces a connection in `TIME_WAIT`, if
that had TCP timestamps. The connector uses only the last quarter of the range for this, because the kernel gives an explicitly
bound port to no other program's `connect`.

TCP ports also have the shares of UDP ports, per server address and port. A connection without timestamps that the gateway has
closed first counts for 60 s more.

## Failed attempt

With the shares alone, every closed connection had to count. A busy device was then refused after about 9,900 connections,
which was a third of what had worked before.

## Cost

With Linux's default range and a server without timestamps, one device can sustain 165 such connections a second instead of 470
(calculated). An upgrade starts the counts at zero.

## Tests

The case, `pool-17` for a server without timestamps, `closed_connections_count_toward_their_server_until_time_wait_ends` and
`reusable_ports_omit_the_reserved_ones`.
