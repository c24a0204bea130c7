# A call that only the connector denied drew "host unreachable"

Found by an independent model tester: `endpoints-10`.

## Symptom

Real-time UDP to a device outside the permitted segment of another shop drew only host-unreachable errors, which a socket
without `IP_RECVERR` never sees. Routed UDP drew "administratively prohibited".

## Cause

The connector reset the flow, and the shop reports each undelivered datagram with one code.

## Fix

A connector that denies the opening of a datagram flow also sends the error, as it does for a closed port.

## Cost

One more packet per denied opening. The datagrams still draw host-unreachable errors too.

## Tests

The case.
