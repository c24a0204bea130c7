# Bulk through a secondary hub delayed a call on the same uplink

Found by an independent model tester: `ledger-4`.

## Symptom

In a partition, bulk through one hub added 35 to 39 ms at p99 to a call through another.

## Cause

Senders keep a short queue only on a path that has carried real-time packets. The other hub's path over the same uplink
never saw the call, at either end.

## Fix

While an uplink carries a call, the shop sends a probe with the real-time mark through each other hub that has a used
session. It and its echo mark that path at the shop and at the hub, also of earlier releases. The call then gained 19 ms.

## Cost

Up to 2.5 small packets per second and direction for each such session, only in a partition.

## Tests

The case, which needs an idle machine.
