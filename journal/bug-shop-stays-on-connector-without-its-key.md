# A shop stayed on a connector that did not know it

Found by an independent model tester: `core-4`.

## Symptom

One connector could not reach etcd while a shop got a new key. If the shop preferred that connector, it opened no connection.

## Cause

The connector dropped the handshakes, hubs reported it as up, and the shop chose by that report alone.

## Fix

A connector that completes no handshake in 5 s on a working path is passed over until it does. Held SYNs move with their next
retransmission.

## Cost

Such a shop waits 5 s after its start, and again every 15 minutes, when the unanswered session expires.

## Tests

The case.
