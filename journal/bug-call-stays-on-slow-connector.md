# A call stayed on a throttled connector

Known from [slow connectors](slow-connectors.md), and shown on real processes by an independent model tester: `record-9`.

## Symptom

Under a CPU quota of 4 ms per 250 ms, a call lost 37 to 79% of its datagrams for good, beside an idle connector.

## Cause

A shop sent only its new flows elsewhere, and the published routes ignored a connector's delay.

## Fix

Once a shop has left a connector, its calls follow if they lose over 2% of their datagrams toward it. A connector that is
only full carries calls well, and a move refuses 150 ms of them, so other calls stay.

Hubs mark, in their lists of members, the slow workers that were late for most of the last second. After four such reports
over 3 s, the other connectors undercut the slow one's routes, as they do a frozen one's, for 60 s or until it restarts.

## Failed attempt

The mark was first the one that shops get, from 12% of late samples in 4 s. A distant connector on a busy machine then lost
its routes for 60 s, also across a restart, and `connectors-19` failed in its set-up. That mark also outlasts an outage.

## Cost

Open TCP connections stay with the slow connector, and their replies then make one more hop. A call that is delayed, but
loses nothing from the shop, does not move.

## Tests

The case, and `connector_is_slow_only_if_consecutive_hubs_agree`.
