# A call stayed on a throttled connector

Known from [slow connectors](slow-connectors.md), and shown on real processes by an independent model tester: `record-9`.

## Symptom

Under a CPU quota of 4 ms per 250 ms, a call lost 37 to 79% of its datagrams for good, beside an idle connector.

## Cause

A shop sent only its new flows elsewhere, and the published routes ignored a connector's delay.

## Fix

Once a shop has left a connector, its calls follow if they lose over 2% of their datagrams toward it. A connector that is
only full carries calls well, and a move refuses 150 ms of them, so other calls stay.

Hubs mark slow workers in their lists of members. After 3 s of such reports, the other connectors undercut the slow one's
routes for 60 s, as they do a frozen one's. The slow connector could not do that promptly itself.

## Cost

Open TCP connections stay with the slow connector, and their replies then make one more hop. A call that is delayed, but
loses nothing from the shop, does not move.

## Tests

The case, and `connector_is_slow_only_if_consecutive_hubs_agree`.
