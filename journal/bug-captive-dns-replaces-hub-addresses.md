# One wrong DNS answer replaced every hub's address

Found by an independent model tester: `ledger-1`.

## Symptom

A router without its uplink answered every name with its own address. After a short outage of LTE, the shop stayed offline
beside working hubs, also after a restart.

## Cause

Each answer replaced the previous one, in memory and on the disk. Lookups run while a hub is silent, which is when such
answers are given.

## Fix

The resolver keeps two answers per name: the latest that has led to a hub, or else the first, and the newest. Gateways
dial both, and report each address at which a hub answers. The file separates the two by an empty line, which earlier
releases skip.

## Cost

After a hub's move, its previous addresses get handshakes until a new one has answered.

## Tests

The case; `address_stays_until_a_hub_answers_at_a_later_one`.
