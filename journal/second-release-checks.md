# Checks of the second release

All ran on the gateway code of `074fd70`.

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
