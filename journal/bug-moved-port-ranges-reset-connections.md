# Moved port ranges reset live connections

Found by an independent model tester: `connectors-9`.

## Symptom

After a push added a connector, about 5% of a device's idle connections were reset at the server within 3,000 new ones.

## Cause

Each version divides the source ports anew, and open connections keep theirs. The new owner of a port sent a SYN for a
live connection, and its kernel answered the server's challenge ACK with a valid reset.

## Fix

Each worker reports the smallest range that covers its own range and its connections, also those in `TIME_WAIT`. A
connector makes a [lookup](bug-one-syn-opens-two-connections.md) before it uses a port in another's reported range, and
takes another port if that one is in use.

A lookup before every connection would be simpler, but would put a round trip, and any other connector's pause, into every
payment.

## Cost

While old connections last, new ones with a port in the overlap wait one round trip between connectors. A connector that
has been silent for 1 s cannot be asked, so a collision with its connections remains possible during such an overlap.

## Tests

The case, and `used_ports_cover_an_old_range_until_its_connections_have_left_time_wait`.
