# The wrong connector took the packets for a shop

Found by independent model testers: `connectors-8`, `record-2`, `record-3`, `connectors-4`.

## Symptom

Packets for an idle metered shop went to the last connector of its order, which refused them if it had no path, had no hub
or was draining. A connector that heard the hubs but could not send to them kept all packets for 30 s.

## Cause

"This connector reaches the shop" meant a hub's signal in the last 2 s. A quiet shop draws one every 120 s, and hubs send
them on a leg that is down in the other direction.

## Fix

It now means that the session has a path that is up, which includes the leg. A signal expires only for a shop that is not
quiet. Each connector states that in its answer to a [lookup](bug-one-syn-opens-two-connections.md), with whether it has a
hub and whether it drains.

## Cost

None measured.

## Tests

The four cases, `new_flow_avoids_connectors_that_drain_or_have_no_hub` and
`flow_leaves_its_owner_only_for_a_connector_with_a_stable_path`.
