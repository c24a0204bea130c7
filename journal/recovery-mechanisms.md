# What each recovery mechanism gains

Recovery had grown from five mechanisms to nine, each added for one failure. A later one could have made an earlier one useless.
So each was switched off in turn; counting their parts, there are 13. **None was deleted.**

## Method

All figures are simulated, at `c9a71d3`. A temporary environment variable disabled one mechanism at the place that the table names.
Each variant ran 90 files of `scenarios/` with their own seeds: all but the fleet-sized ones, `overload/`, `real-lte` and eight slow ones.
All 90 pass with every mechanism. Where none failed without it, more seeds or a scenario made for that mechanism followed.

## Results

| switched off | where, in `crates/proxy/src` | files that fail | clearest effect: with it, and without |
| --- | --- | --- | --- |
| QUIC's loss detection; its probe timeout cannot be disabled | thresholds in `quic/connection/config.rs` | 5 | `lossy-links`: payments gain 31 ms, and 1,998 ms (p99) |
| gaps in receipts | `quic/recovery.rs` | 14 | `lossy-links`: goodput of 88%, and 29% |
| repeats of voice | `Routes::repeat_counts` | 2 | `degraded-fiber`: 100% delivered, and 95.5% |
| repeats of payments | `Routes::repeats_payments` | 1 | `payments-in-a-shrinking-cell`: 45 ms, and 167 ms (p99) |
| copies on another path | `Routes::copy_paths` | 1 | `lossy-links`, bursts: 99.9% of voice delivered, and 99.4% |
| copies through the standby hub | `scheduler/copies.rs` | 2 | `short-stall`: a stall of 74 ms, and 254 ms |
| withdrawal from a long queue | `handle_receipts` | 1 | `carrier-throttle`, 5 seeds: a median stall of 0.6 s, and 1.6 s |
| the retransmitter | `retransmitter.rs` | 0 | `short-buffer`, 10 seeds: a median stall of 1.2 s, and 2.7 s. Four seeds then exceed 3 s |
| the empty packet after a burst | `scheduler/elastic.rs` | 0 | small files, 10 seeds: a median stall of 0.3 s, and 2.3 s |
| the shop's handshake copies | `HandshakeRepeater` | 0 | lossy start, 30 seeds: a median stall of 8.2 s, and 11.3 s |
| the connector's handshake copies | `ResponseRepeater` | 0 | the same: 8.2 s, and 10.5 s |
| the restart of a subflow | `handle_receipts` | 0 | `carrier-throttle`: 0.6 s, and 1.0 s on the file's seed; no difference in the median or maximum of 5 others |
| the replacement of a subflow | `run_maintenance` | 0 | none: all 90 reports are the same |

Two scenarios were derived from `failover/rough-start.toml`, with 10 shops and loss for 12 s. "Lossy start" has only the satellite, at 15% loss
each way, and counts from the gateways' start. "Small files" has only LTE, at 3% loss, with files of 2 to 8 kB at 30 kbit/s.

## Why restart and replacement stay

Without either one, 500 seeds of both fuzzer families pass too. The simulator rarely or never produces their faults: one QUIC connection
that stops while its path works, and a connector that has lost one connection of a session. Nothing else repairs those in time.
`crates/proxy/tests/session.rs` injects both, and one test fails without each:

- `chunks_of_a_stalled_subflow_move_to_another_path`
- `subflow_that_the_connector_has_lost_is_replaced_within_three_seconds_on_satellite`

## A wrong first reading

Six mechanisms failed no scenario on the files' own seeds. Four of them have a large effect on other seeds or traffic, so one seed per
scenario is no basis for a deletion.
