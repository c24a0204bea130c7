# One device's closed connections took all of a connector's TCP ports

Found by an independent model tester: `sockets-10`.

## Symptom

A device opened and closed connections through a forward. Every other shop's payment to that server was then reset for 60 s.

## Cause

Without a preserved source, each connection takes an ephemeral port, which `TIME_WAIT` holds after its end. Only UDP ports
had shares.

## Fix

TCP ports have the same shares, per server address and port. A connection that the gateway has closed first counts for 60 s
more, unless `net.ipv4.tcp_tw_reuse` lets the kernel reuse its port.

An explicit `bind` would let the gateway reuse such a port. That was built too, passed the case, and was removed: it needs TCP timestamps at the server,
and the host's other programs could not connect from any port that it has bound.

## Cost

With Linux's default range, one device can sustain 165 such connections a second to one server instead of 470 (calculated).
An upgrade starts the counts at zero.

## Tests

The case, and `closed_connections_count_toward_their_server_until_time_wait_ends`.
