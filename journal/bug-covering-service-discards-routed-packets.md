# A service that covers the shops discarded routed packets between them

Found by an independent model tester: `endpoints-11`.

## Symptom

With the first service on one connector, and a second of 10.0.0.0/8 on another, SIP and pings between shops were never
answered. TCP and real-time UDP worked.

## Cause

The second hop uses a connector of the called shop's first service. A routed packet names no opener, so that shop took it for
one of the covering service, and refused it from a connector outside that service's pool.

## Fix

A shop accepts the connectors of all its services for a flow that the rules would allow between shops, whichever reading
gives its class. That is what it accepts without a covering service.

## Cost

None measured.

## Tests

The case.
