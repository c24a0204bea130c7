# A frozen connector of another pool kept the route

Found by an independent model tester: `connectors-10`.

## Symptom

A connector that was alone in its pool froze, and the payments of a healthy pool stopped.

## Cause

Each connector ranked itself only within its own pool. So the first of each pool published 10 for the same prefix, and none
undercut another pool's. Also, every successor published 9, so a second freeze gave a tie.

## Fix

A shop has one order of the connectors of all its services, its first service's first. Each failed predecessor lowers the
metric by one. A canary's order follows the candidate.

## Cost

With several pools, BGP sends all of a shop's packets to its first service's connector. Before, the router chose among them.

## Tests

The case, and `each_successor_undercuts_the_connector_that_froze_before_it`.
