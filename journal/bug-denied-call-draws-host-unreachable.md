# A call that only the connector denied drew "host unreachable"

Found by an independent model tester: `endpoints-10`.

## Symptom

Real-time UDP to a device outside the permitted segment of another shop drew only host-unreachable errors, which a socket
without `IP_RECVERR` never sees. Routed UDP drew "administratively prohibited".

## Cause

The connector reset the flow, and the shop reports each undelivered datagram with one code.

## Fix

A connector that denies the opening of a datagram flow between shops also sends the error, as it does for a closed port,
unless the other end may open that flow.

## Cost

One more packet per denied opening. The datagrams still draw host-unreachable errors too.

## Tests

The case.

## Regression: a permitted call drew the error when it moved

Found by an independent model tester: `reroute-2`. The first fix answered every denied opening. A connector that takes over a
call has no tracked flow, so it denies the phone's reply if only the server may open the call. Each phone got 21 to 27
`EHOSTUNREACH` errors on a connected socket.

The connector now sends the error only if the destination is in a shop and the policy denies both directions. A shop denies
a call to a service itself. A call against a one-way rule between shops that only the connector denies draws host-unreachable.
