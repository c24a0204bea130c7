# Tests that had become less strict

An independent check listed tests that had been loosened after they failed on a busy machine.

| test | what it had become | what it checks now |
| --- | --- | --- |
| `tests/promises` | It excused TCP backoff for every flow after any connector fault, and extended its limits without a cap. | No backoff is excused. Without `NESTGATE_TEST_TIMING`, a limit grows by at most a third. |
| its leak checks | No script ran them, and 10.5, 13.8, 16.4 MB passed. | `scripts/soak` runs them. The last third may exceed the others by 5% and 0.5 MB, which rejects that series. |
| `gateways/pauses.rs` | A failed probe was repeated for 120 s, and CPU load counted as a pause. | The monitors have the highest real-time priority, so only a pause of the machine counts. A probe has five attempts. |
| `gateways/differential.rs` | It sent 5 MB first, and repeated a sequence with missing datagrams under mere CPU load. | No warm-up, since the fix of `datagrams-12`. A sequence is repeated only after a measured pause of the machine, in which a correct gateway must drop datagrams. |
| `gateways/diagnosis.rs` | One hub. | Two hubs, as at first. |
| `gateways/applications.rs` | 90% load once per direction, for 0.5 s. | All four directions in the same second, as at first. |
| `gateways/fleet_status.rs` | Transfers until loss showed; no exit status of `history`. | One transfer, after the hub's first sample of the shop, and exit status 0. |
| `gateways/routed.rs` | The test of idle timeouts never ran. | `scripts/test` runs it beside pytest. |
| `gateways/pools.rs` | One direction of a call was checked as real-time. | Both. |
| `lab/calibration.rs` | The median rate, which hides the emulator's stalls. | The mean, as at first. It is measured again only after a pause of the machine. |
| `node/tests/cluster/test_load.rs` | Over 98% of a call of 2 s. | Over 99% of a call of 5 s, as at first. |
| `lossy-hub-in-upgrade` | Its seed and RTT had changed. | Both versions run; the first is `lossy-hub-in-upgrade-wide-rtt`. |

All but `differential.rs` passed in its strict form without a change of the gateways.

## A second check

| test | what it had become | what it checks now |
| --- | --- | --- |
| `drill-1` | It accepted a refusal, and did not check any rehearsal's effect. | A refusal changes nothing, and the documented rehearsal revokes the shop and pushes version 42. |
| `trust-4`, `inventory-2`, `console-11` | Waits of 10 to 24 s replaced limits of 2 to 8 s. | The earlier limits. Each poll syncs a file and counts as at most 0.2 s, so a stall of the host or its disk fails no run. |
| `operator-3` | Nothing sent a JSON request with a hub's certificate and no login. | Each of its requests, and a read, is refused without the login. |
| `idle_flows_that_all_fill_lose_only_their_owners_excess` | It opened as many flows as were admitted, instead of 1,000. | At least 373 are admitted. That fewer fit is a cost of the memory limit in an outage. |

Eight fixes had no test. Each of these fails with its fix undone:

| fix | test |
| --- | --- |
| A clock step makes no member's data a copy. | `identity_file_with_an_earlier_creation_time_than_the_link_is_original` |
| A member stays through a stall of the whole cluster. | `stalled_member_stays_while_no_member_can_write` |
| A new cluster gets no saved state. | `new_cluster_gets_no_saved_state_of_the_previous_one` |
| A rejected inventory is logged once. | `rejected_inventory_is_logged_once` |
| A call between shops stays in order while it has two flows. | `overtaken_datagram_is_not_passed_to_another_shop` |
| A diagnosis survives its relay. | `exchange_uses_another_hub_if_the_previous_relay_fails` |
| A saturation notice carries the limits. | `saturation_notice_limits_a_shop_whose_bulk_the_hub_has_not_read` |
| The lab reports etcd's exit. | `lab-1` |
