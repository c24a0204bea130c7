# Checks of the second release

All ran on the gateway code of `074fd70`, except for the [final promise check](#final-promise-check).

## Against `5796d34`

Alternately, in namespaces on an idle 32-core machine, seeds 1 to 3.

| figure | `5796d34` | `074fd70` |
| --- | --- | --- |
| `reference-shop` voice, ms | 2.58, 2.45, 2.93 | 3.18, 3.15, 3.55 |
| `reference-shop` goodput, % | 92.9, 92.9, 92.9 | 95.0, 95.1, 95.1 |
| `hub-faults` stall on fiber, ms | 173, 191, 191 | 68, 81, 75 |
| the same on LTE | 321, 331, 325 | 172, 176, 172 |
| any flow | 1,725, 1,807, 772 | 2,164, 1,532, 949 |

Voice is 0.6 ms worse; which change costs that was not measured.

One run each of `crash-in-brownout`, `radio-jitter` and hosted `failover-storm` passed there, and hosted `hub-share` missed only
its CPU and memory targets. All four had failed on contended cores. So had the upgrade of a connector with 350 shops, with
798 `lost_bytes` in a void run on two cores; on idle cores it passed with a stall of 205 ms.

## Open faults

[False-resets](false-resets.md) has since traced seeds 11539 and 17764, and [memory](memory.md) the soak and the stalled readers.

- **Differential test.** 38 of 5,000 sequences differed in a run that started together with a soak and the fuzzer on other cores. All
  were UDP, and all in the run's first half, across every shop and both directions. Then 14,100 sequences had no difference, 800 of
  them beside busy loops on the same cores. In those 800, no leg's rate limit was logged. A rate limit set off by a stall of the host
  remains the best guess: it starts at the mean rate, which is tiny here, and routed packets are dropped after 500 ms.
- **Fuzzer,** 3 of 20,000 seeds, none traced:

  | seed | reduced faults | result |
  | --- | --- | --- |
  | 11539 | the only hub loses 60% toward the connectors for 53 s | one reset |
  | 17764 | a shop is upgraded while its hubs are cut off, and a connector pauses for 21 s | two resets |
  | 17818 | one hub crash | a payment stalls 3.3 s |

- **Soak.** No promise was violated, but one connector's memory grew from 10.7 to 18.0 MB in ten minutes, which fails the test. A soak
  of an earlier build was flat. A longer run must tell a leak from buffers that still grow.
- **Population.** Shop 4 of the unit test has 30.24 ms against 30. The test names this miss; its seeds and limit are unchanged.
- **Stalled readers.** In one of six runs on an idle machine, `stalled_readers_hold_little_memory` found 322 MB in the shop, against
  the test's 300 MB and the gateway's limit of 768 MB. The cause is not traced, and the test is unchanged.

## Final promise check

This check ran `tests/promises` with `NESTGATE_TEST_TIMING=1` on the gateway code of `54828a8`, in a development build,
in namespaces on one busy machine. It has three shops, three hubs with etcd, and two connectors behind a router. On each
core, a real-time thread recorded the host's pauses of over 20 ms. **The check is not clean.**

| run | cores | faults | TCP compared, MB | oldest datagram, ms | longest stall, s | added voice p99, ms | failed promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| soak of 15 minutes, seed 1220 | 4 | 151 | 2,607 | 135.4 | **4.50** | **81.3** at 74% load | 3, 5 |
| each fault once | 4 | 29 | 469 | 125.9 | 1.37 | **37.0** | 5 |
| the same with UDP blocked | 4 | 29 | 509 | 126.4 | 1.56 | **31.1** at 89% load | 5 |
| a slow connector, CPU quotas, then each fault | 8 | 32 | 893 | 134.6 | **12.41** | **116.5** at 81% load | 3, 5 |
| 60 s without faults, then 5.5 minutes of seed 1220 | 8 | 76 | 1,405 | 135.1 | 1.32 | 17.8 | none |

Promises 1, 2 and 4 held in every run, and no uplink carried a packet in clear.

### Open fault: a shop with too little CPU time under a flood

One shop and one hub each ran in a control group, in the normal scheduling class. Without a quota, each used about 19% of
a core. The flood is `promise_flood.py`: 30 Mbit/s of video and bulk UDP to 10,000 ports, for 10 s. The host did not pause.

| build | quota per 100 ms | flood | voice delivered, % | longest stall | datagrams neither delivered nor refused |
| --- | --- | --- | --- | --- | --- |
| `54828a8`, development | 20 ms | either | 100 | under 2.5 s, also with each fault | 0 |
| the same | 5 ms | no | 54 | upload, 5.2 s | 0 |
| the same | 5 ms | yes | 12 | new payments, 12.4 s; call, 10.5 s | **213**, and 196 refused late |
| the same, in a short run | 5 ms | yes | 19 | new payments, 7.5 s; call, 9.5 s | **66**, and 187 refused late |
| `42a6254`, release, in that short run | 5 ms | yes | 37 | new payments, 5.0 s; call, 2.6 s | 0 |

Two further short runs of each commit's release build, on an idle machine, agreed with each other: the call stalled for
10.1 to 10.2 s, new payments for 6 to 13 s, and the check of refusals failed. The fault therefore precedes the pacing under
a quota, which cannot help here: the kernel stops the shop in every period, so urgent work alone exceeds the quota. An
overflow of the shop's socket buffer is the best guess for the drops; it was not traced.

### The other failures

- **The soak's stalls** all began in its first six minutes, while the machine had a load average of about 100 or more. In
  the first 3 s of each, the host paused for 0.25 to 0.57 s, and an application waited 1.9 to 2.4 s for a core. Some had
  no fault in progress. The same seed passed on eight cores.
- **Voice** is measured for 8 s before the first fault or quota. The host paused for 0.2 s of that in the soak, and not in the
  other runs. The quota run still shared four cores with the soak's deployment. Most large delays hit all shops at
  once. The lab gives etcd a higher real-time priority than the shops, on the same cores, and in 60 s workers waited over
  20 ms for a core 154 times. With etcd in the normal class they never did in 40 s, and voice gained at most 16.1 ms on
  UDP and 17.5 ms on TCP, at over 98% load. The machine was also quieter by then, so etcd's share is not isolated.
- **Memory** passed its test, but one connector's medians by third of the soak were 10.5, 13.8 and 16.4 MB, with no plateau.

### New behaviour, tried from the documentation

| feature | result |
| --- | --- |
| status port of a new `init` | HTTPS answers 200 with the token and 401 without. HTTP and TLS 1.2 fail. A capture of `status --fleet` has no token or shop name. |
| `store restore` of an older snapshot; a rollback of etcd's disk with `--trust-disk` | Pushes are refused, and a hub with an empty disk gets no policy. Traffic continues. Even `--after-restore 1` reuses no version. |
| `[intercept]` without `prefixes` | All 300 IPv4 and IPv6 packets leave without a gateway. None does after `guard`, while the shop starts, after `nft flush ruleset`, or after a kill. |
| a connector throttled for 40 s | New flows moved after 10 to 20 s. **The open call stayed, and lost 25 to 34% of its datagrams throughout.** |

Three attempts had faults of the harness. Real-time threads could not join the control group, which left no record. The
control's 150 IPv6 packets arrived one step late, until neighbour discovery was completed first. One script exceeded its
own timeout.

### Tests that became less strict since `42a6254`

No existing scenario, seed or file under `tests/` changed. These are in `crates/nestgate/tests`:

| test | change |
| --- | --- |
| `pauses::run_probe` | It repeats a failed probe for up to 120 s if the cores paused for 100 ms in all. For a probe that must fail, that is stricter. |
| `differential` | That repetition covers every difference, also wrong bytes or order, which no pause excuses. It should cover only missing datagrams. |
| `applications` | Each direction of each uplink needs 90% load once for 0.5 s. Before, all four needed it in the same second. The later load is only printed. |
| `diagnosis`, throughput | It runs one hub instead of two, so it no longer notices a needless failover. |
| `fleet_status` | It drops packets on both uplinks instead of fiber alone, and repeats transfers until the loss shows. |
| `calibration` | It takes the median interval instead of the mean rate, which hides short stalls of the emulator. |
| `budget`, `central_settings`, `diagnosis`, `fleet_status`, `lifecycle`, `tcp_fallback` | Immediate assertions on history, ranking, rules and metrics became waits. |

Since `3f66e44`, the differential test repeats a sequence after a pause only if its UDP datagrams arrived intact and in order.
