# A relayed pool tunnel stayed on a lossy hub

Found by an independent model tester: `clients-4`.

## Symptom

Between connectors without a direct way, a call lost 15% for as long as the relaying hub did, beside two healthy hubs.

## Cause

The tunnel kept the leg on which its handshake was answered, until the tunnel itself failed.

## Fix

It leaves a leg that is down, has overdue feedback or loses 2%, for one that has none of these faults.

## What remains

Each connector judges only its own legs, and does not learn of a hub's drain before the hub exits.

## Tests

The case.
