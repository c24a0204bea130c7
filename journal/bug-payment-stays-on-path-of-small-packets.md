# A payment stayed on a path that passed only small packets

Found by an independent model tester: `field-14`.

## Cause

Payments moved to LTE within 0.6 s. But the fiber still answered pings, so a chunk that was already on it waited for the 2 s of
a stalled subflow: 2.5 s in all.

## Fix

A chunk of payments, voice or control is sent again once its class has left the path, and it has had no receipt for two RTTs
and 150 ms. Payments have 0.8 to 0.95 s in the case.

## The remaining stalls

Bulk still stalled for 1.2 s in two of five runs. The simulator repeats that with a greedy upload, and shows four causes.

| cause | fix |
| --- | --- |
| The connector sends mostly small packets, so it measured little loss, and kept its reports and responses on the fiber for 0.9 s. | The cost of a path counts the loss of a whole message, which a small MTU cuts into several packets. |
| Without reports, the shop withdrew no chunk. | Overdue chunks of video and bulk leave a path that their class may no longer use, on a timer. |
| Bulk kept the fiber until its average loss had risen, a second later. | It avoids a path at once whose MTU has fallen, and which loses most messages. |
| Probes through the active hub share their packets, and so exceeded the limit. The hub counted as lossy, and the change of hub restarted all timers. | If both hubs lose every large probe, the test blames neither. |

With a limit of 0.7 s, 9 of 16 seeds failed before, 3 with all but the third fix, and none of 24 with all. In two runs of the case
bulk had 0.25 s, and payments 0.32 and 0.77 s.

## Tests

The case, which needs an idle machine, `scenarios/failover/only-small-packets-pass.toml`,
`bulk_leaves_an_abandoned_path_although_no_report_arrives` and `faults_of_the_uplink_are_not_attributed_to_the_hub`.
