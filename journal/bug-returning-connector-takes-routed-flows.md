# A connector's return broke the routed flows of another

Found by an independent model tester: `endpoints-13`. It came with the translation of routed traffic (`connectors-11`).

## Symptom

With `preserve_source = false`, a connection on `routed_tcp_ports` stopped for good when the shop's preferred connector
returned, and a SIP flow changed its source address.

## Cause

A shop kept only replies with their connector. The opener's packets followed the service's current one, which translated
them to its own address.

## Fix

A routed flow stays with the connector of its previous packet, as a proxied flow does. It moves when that connector is
silent, drains, has no path, or may no longer carry it.

## Cost

A routed flow that never pauses for 5 minutes no longer returns to the preferred connector, nor leaves a full one.

## Tests

The case.
