# A shop's last connector refused flows early in its drain

Found by an independent model tester: `sockets-1`, `sockets-2`, `sockets-17`.

## Symptom

The last working connector takes new flows during its drain, but did not in three cases. With several workers, the shops of each
worker without a stream got no payment and no call for up to 30 s. And every flow toward a shop was refused from the start.
If the other connector failed after the drain had begun, the shop stayed with the failed one.

## Cause

Each worker ended its drain when its own streams had finished, although the process waited for all workers. The exception for
late openings covered only those that a shop had sent. A shop selected only connectors that were `Up`.

## Fix

The workers share a count of those that still have streams, and end their drains when it is zero. A draining connector now
offers to open a flow in a lookup, with the same time limit, and ranks after every other connector that has a hub. Its own
forwards and its host's applications have no other connector, and are served likewise. A shop selects a draining
connector if none is `Up`.

A tester then found that a connector of `23df9d0` passes new flows to a draining one that precedes it in the shop's order,
which took that for a refusal and opened them (`pool-19`). It now returns the packet once.

## Cost

A steady arrival of connections toward the shops now prolongs the last connector's drain, as those from the shops did.

## Tests

The cases, `shop_returns_to_a_draining_connector_when_the_other_exits`,
`drain_ends_only_while_all_workers_are_idle` and `new_flow_avoids_connectors_that_drain_or_have_no_hub`.
