# The first routed packet toward a shop without a session was refused

Found by an independent model tester: `sockets-7`.

## Symptom

A query from a connector's own host to a shop that preferred another connector drew an error within 1 ms. The next one worked.

## Cause

Routed packets wait 2 s for a path only after their class has had one. A new session had none, and its unknown uplinks also
counted as denied.

## Fix

A session that a connector opens holds its routed packets for 2 s, while the shop follows the invitation. A real-time datagram
is still refused, as the handshake would usually outlast it.

## Cost

The first packet for a shop that is offline gets its error after 2 s instead of at once.

## Tests

The case.
