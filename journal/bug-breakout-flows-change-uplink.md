# Guests' connections changed their uplink, and were reset

Found by an independent model tester: `uplinks-3`, `uplinks-4`, `uplinks-17` and `filter-6`.

## Symptom

With two working uplinks, a guest's connection was reset when all hubs failed or returned, in an upgrade, and after two
idle minutes.

## Cause

- An uplink counted as failed when its path to the hub was down. An outage of the hubs shows on each uplink at another
  time, so for a moment one uplink looked like the only working one, and took all flows.
- Only the gateway's table had a flow's uplink. It forgot a flow after 120 s, and a new process started without it.

## Fix

- An uplink has failed only once the hub has answered a packet that another uplink sent during the silence. After a
  start or a common outage, an open flow waits 10 s for its uplink. It never moves to an uplink whose path is down.
- The kernel's conntrack entry already records the uplink, as its zone, for as long as the connection can work. For a
  packet that is no SYN and has no flow in the table, the gateway asks the kernel. The entry also has the window scale, so
  the receive window stays limited. This works in an upgrade from a release that hands nothing over, and beyond the
  table's 16,384 flows. A longer timeout and a handover of the table would have done neither.
- A new process gives each uplink the zone whose entries have its address, so reordered uplinks keep their flows.
- An uplink that had failed before the hubs did stays failed for new flows, unless the other gives no reply for 3 s.

## Cost

Four netlink requests for each new UDP flow, and for each packet of a flow beyond the table's limit. If an uplink fails
during an outage of the hubs, its open flows hang for 10 s after their return, instead of being reset at once.

## Tests

The cases; `outage_of_the_hubs_moves_no_flow`, `flow_leaves_a_metered_uplink_only_for_one_that_works` and
`flow_that_the_table_lacks_keeps_the_uplink_and_the_window_scale_of_its_translation`.
