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

A routed flow that never pauses for 5 minutes no longer returns to the preferred connector, and routed TCP stays with a full or
slow one, as proxied TCP does.

## Tests

The case.

## Regression: routed UDP stayed on a congested connector

Found by an independent model tester: `reroute-1`. The first fix kept a flow with any connector that was up. When the shop had
left a congested one, a routed UDP flow still got 58 to 60% of its answers, at a median RTT of 464 ms.

Routed flows other than TCP now leave a connector that the shop avoids as full or slow. With `preserve_source = false`, that
move changes their source address. It would end a TCP connection, and the shop does not know the connector's setting.
