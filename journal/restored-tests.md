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
