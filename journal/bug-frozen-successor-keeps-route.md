# A frozen connector that had taken over kept the route

Found by an independent model tester: `edges-5`.

## Symptom

The first choice was killed, and the second published metric 9. The second froze, and the first restarted with 10. No
connection worked.

## Cause

A connector lowered its metric only for failed connectors that the shop prefers.

## Fix

No fixed rule can work: each of two connectors would have to go below the other's value for the same situation. So a
connector tells its hubs by how much it lowers its metrics, the hubs pass on the last report of one that has become
silent, and the others go one lower.

## What remains

The metric cannot fall below 1, which takes nine freezes in turn. A hub that restarts forgets the report.

## Cost

While any connector is down, each other one sends each hub worker four small messages a second.

## Tests

The case.
