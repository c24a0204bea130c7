# A shop searched for a hub only if it had a proxied flow

Found by independent model testers: `record-14`, `connectors-18`.

## Symptom

A service's connector lost both hubs of a shop, which still reached another connector. DNS, SIP and connections from the
data centre stayed dead, although a third hub reached the connector.

## Cause

Only sessions with proxied flows started the search. Routed packets are no flows, and a connector's invitation cannot
pass a hub to which the shop has no tunnel.

## Fix

A shop searches for each connector with recent traffic of any kind, and for the current connector of each service. A
hub that has no report on a used connector, because it started during the fault, no longer prevents the search.

## Cost

While all connectors of a service are silent, each of its shops dials all hubs, at last every 2 min. An idle shop on a
metered uplink backs off to 1 h, until it has traffic for that service.

## Tests

The two scripts.
