# Acceptance on real processes

Every `lab run` of the acceptance scenarios, on one 32-vCPU virtual machine. No seed was repeated on
the same commit and cores. `first-release-results.md` has the method and the main figures, and
`baseline.md` three more runs.

## Earlier runs

One seed each, the file's, while compilers and simulations filled 16 other cores.

| commit | scenario | cores | result |
| --- | --- | --- | --- |
| development build after `ad88b5c` | `reference-shop` | 8 | fail: voice 31.4 ms, because it returned to fiber 2.4 s after the repair |
| | `hub-faults` | 8 | fail: out of CPU, with voice at 211 ms and empty link queues |
| | `stacked-queues` | 8 | void |
| | `connector-faults` | 8 | void, and it broke invariant 2: a new flow was bound to the dead connector and hung |
| `94d74b4` | `hub-faults` | 16 | void, with 25% steal; invariant 5 broke at a shop's restart |
| `9d8280d` | `rough-network`, `connector-faults`, `reordering` | 8 | pass |
| | `hub-faults` | 16 | pass |
| | `reference-shop` | 8 | fail: voice 11.2 and 18.8 ms, against targets of 5 and 10 |
| | `stacked-queues` | 8 | fail: voice 8.5 and 16.8 ms, against 5 and 15 |
| | `cross-traffic` | 8 | fail: slowest shop 1,809 kbit/s, against 4,500 |
| | `herding` | 16 | fail: voice 36 ms, and the carrier's swing 28% |
| | `real-lte` | 8 | fail: load 64.1%, against 65, and voice with fiber 5.6 ms |
| `1b9a574` | `reference-shop` | 8 | fail: voice 5.05 ms, against 5 |
| | `cross-traffic` | 8 | pass |
| | `failover-storm` | 32 | void: the harness was 9.7 s late |

What they taught:

- Real timers and send bursts looked like link jitter and raised the queue target, which the simulator
  could not show. The two invariant violations also needed real timing or a real kernel.
- Steal follows wake-ups, not load: 16 spinning cores had 1% of it. Idle-priority spinners, to keep
  the vCPUs from halting, removed the steal but tripled voice delay (38 to 120 ms). Normal instead of
  real-time priority made the emulator 31 ms late.
- AWS-LC collects CPU jitter for about 50 ms on its first use. That fell into the first QUIC handshake,
  and showed as 12 kB of retransmitted Initials in a test that counted bytes.
- The shaped WireGuard peer first added 91 ms. That was our error: HTB counted the tunnel's overhead
  once per GSO packet, and so ran above the link's rate. MPTCP's single flow rose from 29% to 86% of
  fiber and satellite with larger socket buffers.

## Three seeds on `037f10a`

The simulated figures in `first-release-results.md` are from `bbb0389`, which lacks one later fix, to the order
of short stream packets. Failures are bold.

### reference-shop

- seed 101: FAIL reference-shop: voice_added_rtt_p99_ms is 7.709, limit <= 5 [upload; shop-1 (upload), 2 of 2 fail]
- seed 2: PASS reference-shop: 7 invariants and 11 checks hold
- seed 3: PASS reference-shop: 7 invariants and 11 checks hold

| metric | filters | limit | seed 101 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_added_rtt_p99_ms` |  | ≤ 30 (brief) | 9.0 | 5.9 | 6.9 |
| `link_load_pct` | upload, both; fiber; up | ≥ 90 (brief) | 99.3 | 99.7 | 99.6 |
| `voice_delivered_pct` |  | ≥ 99 (brief) | 100 | 100.0 | 100.0 |
| `flow_resets` |  | ≤ 0 (brief) | 0 | 0 | 0 |
| `voice_added_rtt_p99_ms` | upload | ≤ 5 (target) | **7.7** | 3.9 | 4.8 |
| `voice_added_rtt_p99_ms` | both | ≤ 10 (target) | 9.0 | 5.9 | 6.9 |
| `goodput_pct` | upload; up | ≥ 88 (target) | 93.3 | 93.4 | 93.3 |
| `goodput_pct` | both; down | ≥ 82 (target) | 92.8 | 92.4 | 93.0 |
| `payment_added_p99_ms` | upload, both | ≤ 25 (target) | 11.6 | 6.5 | 9.3 |
| `stall_max_ms` | cut; voice | ≤ 150 (target) | 83.5 | 80.9 | 103 |
| `stall_max_ms` | cut; payment | ≤ 200 (target) | 77.8 | 70.6 | 118 |

### stacked-queues

- seed 102: FAIL stacked-queues: voice_added_rtt_p99_ms is 10.09, limit <= 5 [load-85; shop-1 (load-85), 2 of 2 fail]
- seed 2: FAIL stacked-queues: voice_added_rtt_p99_ms is 9.906, limit <= 5 [load-85; shop-0 (load-85), 2 of 2 fail]
- seed 3: FAIL stacked-queues: voice_added_rtt_p99_ms is 13.88, limit <= 5 [load-85; shop-0 (load-85), 2 of 2 fail]

| metric | filters | limit | seed 102 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_added_rtt_p99_ms` | load-85, greedy, varying, steps, shallow, distant | ≤ 30 (brief) | 20.2 | 20.0 | 19.5 |
| `voice_delivered_pct` | load-85, greedy, varying, steps, shallow, distant | ≥ 99 (brief) | 99.9 | 99.8 | 99.8 |
| `voice_unaccounted_pct` | too-distant | ≤ 1 (brief) | 0 | 0 | 0 |
| `goodput_pct` | greedy, varying, steps, shallow, distant; up | ≥ 78 (brief) | 91.2 | 91.4 | 91.3 |
| `goodput_pct` | greedy; down | ≥ 78 (brief) | 92.0 | 91.9 | 91.9 |
| `goodput_pct` | rerouted, too-distant; up | ≥ 73 (target) | 93.4 | 93.5 | 93.4 |
| `link_load_pct` | greedy, varying, steps, shallow; up | ≥ 90 (brief) | 98.7 | 98.9 | 98.3 |
| `goodput_pct` | load-85; up | ≥ 98 (brief) | 99.9 | 99.9 | 99.9 |
| `voice_added_rtt_p99_ms` | load-85 | ≤ 5 (target) | **10.1** | **9.9** | **13.9** |
| `voice_added_rtt_p99_ms` | greedy, steps | ≤ 15 (target) | **15.4** | **16.0** | **17.2** |
| `link_load_pct` | rerouted; up | ≥ 80 (target) | 99.8 | 99.8 | 99.8 |
| `link_queue_p99_ms` | rerouted; up | ≤ 60 (target) | 26.6 | 22.5 | 25.6 |

### reordering

- seed 103: PASS reordering: 7 invariants and 10 checks hold
- seed 2: PASS reordering: 7 invariants and 10 checks hold
- seed 3: PASS reordering: 7 invariants and 10 checks hold

| metric | filters | limit | seed 103 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_added_rtt_p99_ms` |  | ≤ 30 (brief) | 5.2 | 4.9 | 4.5 |
| `wire_per_payload` | fiber-satellite, lossy; up | ≤ 1.3 (brief) | 1.07 | 1.07 | 1.07 |
| `spurious_retransmit_pct` |  | ≤ 1 (brief) | 0 | 0 | 0 |
| `spurious_retransmit_pct` |  | ≤ 0.1 (target) | 0 | 0 | 0 |
| `wire_per_payload` | fiber-satellite; up | ≤ 1.09 (target) | 1.07 | 1.07 | 1.07 |
| `wire_per_payload` | three-links; down | ≤ 1.09 (target) | 1.07 | 1.07 | 1.07 |
| `goodput_pct` | fiber-satellite; up | ≥ 88 (target) | 93.2 | 93.2 | 93.4 |
| `goodput_pct` | three-links; down | ≥ 88 (target) | 93.2 | 93.3 | 93.3 |
| `goodput_pct` | lossy; up | ≥ 85 (target) | 93.1 | 92.9 | 93.1 |
| `goodput_pct` | small-files; up | ≥ 75 (target) | 91.8 | 91.5 | 91.7 |

### herding

- seed 104: PASS herding: 7 invariants and 11 checks hold
- seed 2: PASS herding: 7 invariants and 11 checks hold
- seed 3: PASS herding: 7 invariants and 11 checks hold

| metric | filters | limit | seed 104 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_added_rtt_p99_ms` |  | ≤ 30 (brief) | 15.1 | 13.8 | 16.8 |
| `voice_delivered_pct` |  | ≥ 99 (brief) | 99.9 | 99.9 | 99.9 |
| `path_reversals` | 8 to 44 s | ≤ 2 (brief) | 0 | 0 | 0 |
| `path_reversals` | 44 to 70 s | ≤ 2 (brief) | 1 | 1 | 1 |
| `payments_failed` |  | ≤ 0 (brief) | 0 | 0 | 0 |
| `flow_resets` |  | ≤ 0 (brief) | 0 | 0 | 0 |
| `upstream_swing_pct` | up; isp; 13 to 30 s | ≤ 15 (target) | 3.4 | 3.1 | 3.1 |
| `upstream_swing_pct` | up; carrier; 13 to 30 s | ≤ 20 (target) | 4.5 | 5.2 | 5.2 |
| `goodput_pct` | up; 13 to 30 s | ≥ 85 (target) | 90.8 | 90.7 | 90.7 |
| `voice_delivered_pct` |  | ≥ 99 (target) | 99.8 | 99.8 | 99.8 |
| `voice_added_rtt_p99_ms` | 11 to 30 s | ≤ 20 (target) | 13.4 | 13.5 | 13.3 |

### cross-traffic

- seed 105: FAIL cross-traffic: payload_min_kbit is 4325, limit >= 4500 [bulk up 14..30 s; shop-6 (shops), 1 of 8 fail]
- seed 2: PASS cross-traffic: 7 invariants and 4 checks hold
- seed 3: PASS cross-traffic: 7 invariants and 4 checks hold

| metric | filters | limit | seed 105 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_added_rtt_p99_ms` | 14 to 30 s | ≤ 60 (target) | 54.7 | 54.4 | 56.2 |
| `voice_delivered_pct` |  | ≥ 99 (brief) | 99.8 | 99.8 | 99.9 |
| `payload_min_kbit` | bulk; up; 14 to 30 s | ≥ 4500 (target) | **4,325** | 6,393 | 4,649 |
| `voice_added_rtt_p99_ms` | 36 to 40 s | ≤ 30 (target) | 5.3 | 3.8 | 5.5 |

### real-lte

- seed 106: FAIL real-lte: link_load_pct is 60.06, limit >= 65 [lte-only up; shop-0 (lte-only), 1 of 1 fail]
- seed 2: FAIL real-lte: link_load_pct is 59.17, limit >= 65 [lte-only up; shop-0 (lte-only), 1 of 1 fail]
- seed 3: FAIL real-lte: link_load_pct is 56.89, limit >= 65 [lte-only up; shop-0 (lte-only), 1 of 1 fail]

| metric | filters | limit | seed 106 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_added_rtt_p99_ms` |  | ≤ 30 (brief) | 22.0 | 21.9 | 20.3 |
| `voice_delivered_pct` |  | ≥ 99 (brief) | 99.9 | 100.0 | 100.0 |
| `link_load_pct` | lte-only; up | ≥ 65 (target) | **60.1** | **59.2** | **56.9** |
| `goodput_pct` | lte-only; up | ≥ 59 (target) | **55.6** | **54.8** | **52.7** |
| `goodput_pct` | with-fiber; up | ≥ 84 (target) | 90.3 | 90.2 | 90.3 |
| `link_load_pct` | with-fiber; lte; up | ≥ 90 (target) | 93.2 | 93.1 | 93.2 |
| `voice_added_rtt_p99_ms` | with-fiber | ≤ 5 (target) | **7.0** | **7.1** | **6.9** |

### hub-faults

- seed 107: PASS hub-faults: 7 invariants and 13 checks hold
- seed 2: PASS hub-faults: 7 invariants and 13 checks hold
- seed 3: PASS hub-faults: 7 invariants and 13 checks hold

| metric | filters | limit | seed 107 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `stall_max_ms` | fiber, lte, satellite; payment, voice, video, bulk | ≤ 3000 (brief) | 2,092 | 2,506 | 1,420 |
| `flow_resets` | fiber, lte, satellite | ≤ 0 (brief) | 0 | 0 | 0 |
| `payments_failed` | fiber, lte, satellite | ≤ 0 (brief) | 0 | 0 | 0 |
| `voice_added_rtt_p99_ms` | fiber, lte; 3 to 10 s; bystanders | ≤ 30 (brief) | 26.8 | 16.2 | 17.1 |
| `backlog_max_kb` |  | ≤ 16000 (brief) | 3,012 | 2,983 | 3,464 |
| `voice_added_rtt_p99_ms` | fiber, lte | ≤ 30 (brief) | 17.2 | 17.8 | 17.3 |
| `voice_delivered_pct` | fiber, lte | ≥ 99 (brief) | 99.8 | 99.8 | 99.8 |
| `goodput_pct` | fiber; up | ≥ 70 (brief) | 89.7 | 88.2 | 89.0 |
| `link_mean_kbit` | cameras; lte; up; 7 to 18 s | ≥ 1000 (brief) | 1,628 | 1,643 | 1,689 |
| `link_peak_kbit` | cameras; lte; up; 31 to 44 s | ≤ 200 (brief) | 137 | 21.3 | 138 |
| `stall_max_ms` | fiber; payment, voice | ≤ 300 (target) | 192 | 193 | 201 |
| `stall_max_ms` | lte; payment, voice | ≤ 700 (target) | 305 | 335 | 334 |
| `policy_ack_max_ms` | 3 | ≤ 2500 (target) | 1,098 | 1,562 | 1,056 |

### connector-faults

- seed 108: PASS connector-faults: 7 invariants and 3 checks hold
- seed 2: PASS connector-faults: 7 invariants and 3 checks hold
- seed 3: PASS connector-faults: 7 invariants and 3 checks hold

| metric | filters | limit | seed 108 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_delivered_pct` | 23 to 30 s | ≥ 99 (brief) | 100 | 100 | 100 |
| `flow_resets` | 0 to 18 s | ≤ 0 (brief) | 0 | 0 | 0 |
| `stall_max_ms` | payment; 23 to 30 s | ≤ 300 (target) | 31.2 | 28.4 | 30.1 |

### rough-network

- seed 112: PASS rough-network: 7 invariants and 8 checks hold
- seed 2: PASS rough-network: 7 invariants and 8 checks hold
- seed 3: PASS rough-network: 7 invariants and 8 checks hold

| metric | filters | limit | seed 112 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `flow_resets` |  | ≤ 0 (brief) | 0 | 0 | 0 |
| `payments_failed` |  | ≤ 0 (brief) | 0 | 0 | 0 |
| `backlog_max_kb` |  | ≤ 16000 (brief) | 11,693 | 11,644 | 11,948 |
| `voice_unaccounted_pct` | 25 to 30 s | ≤ 1 (brief) | 0 | 0 | 0 |
| `stall_max_ms` | payment, voice, video, bulk; 30 to 40 s | ≤ 3000 (brief) | 498 | 456 | 531 |
| `voice_delivered_pct` | 0 to 25 s | ≥ 98 (brief) | 99.6 | 99.7 | 99.5 |
| `stall_max_ms` | payment; 12 to 24 s | ≤ 400 (target) | 141 | 81.8 | 52.1 |
| `goodput_pct` | up; 0 to 5 s | ≥ 78 (target) | 88.3 | 89.7 | 88.2 |

### failover-storm

Only seed 109 was run, on all 32 cores of an otherwise idle machine. The harness was 1.90 ms late, so the
run is valid, and it failed: 7 violations of invariant 4, a stall of 11.7 s, voice at 231 ms with 30%
delivered, and 6% goodput in the worst shops. It had no reset, and the hubs' peak-to-mean load was 1.04.

## The same binary on an idle machine

The runs above shared the machine with each other. To separate that from the product, `stacked-queues`, `cross-traffic` and
`real-lte` ran once more on the same three seeds with nothing else running. The failures above stand as measured.

The first two passed on every seed, so their late datagrams came with the load on the host. `real-lte` reached its load
and goodput, but voice on the shop with fiber still missed 5 ms, at 5.4 to 6.0 ms against 1.9 simulated. `cruise.md` has the
cause. `reference-shop` had 3.0 to 3.7 ms, `stacked-queues` 2.7 to 2.9 and 6.6 to 6.7 ms, `cross-traffic` 5,382 kbit/s or more, and `real-lte` 68% load.

## The delay scenarios after the cruise

Release builds; `first-release-results.md` has the commits. The first eight runs shared the guest with a soak test and with each other. The
other ten waited for the soak to end. Seven of those were void all the same: the harness became 3 to 12 ms late for five minutes, with no known
load in the guest besides the runs. None of the eighteen is omitted. The values are those of the file's checks, in order.

| scenario | seed | verdict | lateness (ms) | values |
| --- | --- | --- | --- | --- |
| `reference-shop` | 101 | pass | 0.59 | 6.8; 97.9; 100; 0; 4.99; 6.8; 92.5; 91.8; 8.8; 91.3; 78.8 |
| `reference-shop` | 2 | **fail** | 0.69 | 8.0; 97.5; 100.0; 0; **6.2**; 8.0; 92.4; 91.8; 10.8; 102; 73.7 |
| `reference-shop` | 3 | pass | 0.18 | 4.6; 98.9; 100; 0; 2.9; 4.6; 92.9; 92.5; 4.90; 99.8; 104 |
| `stacked-queues` | 102 | **fail** | 1.07 | 22.8; 99.8; 0; 89.6; 90.9; 93.1; 96.3; 99.9; **11.7**; **21.1**; 99.4; 36.9 |
| `stacked-queues` | 2 | **fail** | 0.43 | 21.1; 99.8; 0; 90.8; 91.8; 93.3; 98.1; 99.9; **9.1**; 8.6; 99.5; 25.1 |
| `stacked-queues` | 3 | pass | 0.18 | 17.5; 99.9; 0; 90.9; 92.2; 93.4; 98.7; 99.9; 2.7; 6.1; 99.7; 22.5 |
| `reordering` | 103 | void | 4.46 | **88.2**; 1.1; 0; 0; 1.1; 1.1; **61.8**; **63.6**; **64.0**; 77.0 |
| `reordering` | 2 | void | 10.99 | **73.3**; 1.1; 0.0; 0.0; **1.1**; 1.1; **13.2**; **25.2**; **27.3**; 75.5 |
| `reordering` | 3 | void | 5.62 | 29.0; 1.1; 0; 0; 1.1; 1.1; **72.8**; **33.1**; **68.9**; 87.7 |
| `herding` | 104 | void | 4.02 | **42.6**; 99.9; 0; 1; 0; 0; 7.1; 5.4; 90.3; 99.9; **35.6** |
| `herding` | 2 | void | 3.06 | **39.9**; 99.9; 0; 1; 0; 0; 12.5; 9.3; 89.4; 99.8; **45.7** |
| `herding` | 3 | pass | 0.53 | 9.7; 99.9; 1; 1; 0; 0; 3.2; 5.1; 90.4; 99.8; 9.9 |
| `cross-traffic` | 105 | pass | 0.19 | 54.0; 99.8; 6,153; 5.1 |
| `cross-traffic` | 2 | void | 4.59 | **77.1**; 99.9; 6,251; **65.6** |
| `cross-traffic` | 3 | void | 11.76 | **116**; **98.7**; **1,874**; **76.6** |
| `real-lte` | 106 | **fail** | 0.78 | 26.1; 100.0; 68.4; 63.4; 89.3; 92.7; **7.4** |
| `real-lte` | 2 | **fail** | 0.78 | 26.6; 100.0; 69; 64.0; 89.2; 92.5; **7.5** |
| `real-lte` | 3 | **fail** | 0.82 | 26.3; 99.9; 69.1; 64.1; 89.3; 92.5; **7.4** |

Because the soak had run beside it, `real-lte` was measured once more, on `4c9273a`, with the three seeds at once and nothing else. The failures
above stand. All three passed, with the harness 0.16 to 0.19 ms late: 3.1, 2.8 and 2.7 ms with fiber, and 26 ms at 68 to 70% load without.
That host was quieter than in the earlier idle runs (0.5 ms late), so the gain over their 5.4 to 6.0 ms is not the cruise's alone.

One fault of the controller shows in `stacked-queues`, seed 2. About 1 s after a stall, the shop at 85% load had a queue of 20 ms for 0.3 s. The likely cause
is that the source's backlog let the estimate grow past the capacity. It is not fixed.

## Runs on a noisy host

These runs came before those in `first-release-results.md`. The void ones were then repeated once, and `reference-shop` and
`stacked-queues` were run on all three seeds without the soak test beside them. Seed 3 of `stacked-queues` passed here with
2.7 ms and failed there with 6.8. Its harness was later, 0.46 against 0.18 ms; the failure was not traced further.

The host was noisy during many of these runs, and the results follow the harness's lateness. A run is void when that exceeds 2 ms.

| scenario | verdicts | harness's lateness, p99 (ms) | commit | other load in the guest |
| --- | --- | --- | --- | --- |
| `reference-shop` | pass, **fail**, pass | 0.59, 0.69, 0.18 | `1aa0d26` | a soak test and three runs |
| `stacked-queues` | **fail**, **fail**, pass | 1.07, 0.43, 0.18 | `1aa0d26`; seed 3 `8dc0e34` | the same; seed 3 one run |
| `reordering` | void, void, void | 4.46, 10.99, 5.62 | `8dc0e34` | one run |
| `herding` | void, void, pass | 4.02, 3.06, 0.53 | `8dc0e34` | none known |
| `cross-traffic` | pass, void, void | 0.19, 4.59, 11.76 | `8dc0e34` | one run |
| `real-lte` | **fail**, **fail**, **fail** | 0.78, 0.78, 0.82 | `1aa0d26` | a soak test and three runs |
| `real-lte`, a second set | pass, pass, pass | 0.19, 0.16, 0.16 | `4c9273a` | the other two seeds |

Every invariant held in every run, and every promise (`basis = "brief"`) in every valid one. All six scenarios pass in
the simulator, on the file's seed. The main checks and every failed one follow, with failures in bold.

| scenario | check | limit | namespaces | simulated |
| --- | --- | --- | --- | --- |
| `reference-shop` | voice delay added, uploading shops (ms) | ≤ 5 | 4.99, **6.2**, 2.9 | 1.6 |
|  | the same, both directions full (ms) | ≤ 10 | 6.8, 8.0, 4.6 | 2.0 |
|  | goodput of three links (%) | ≥ 88 | 92.5, 92.4, 92.9 | 93.0 |
|  | voice stall when fiber fails (ms) | ≤ 150 | 91.3, 102, 99.8 | 82.8 |
|  | payment stall when fiber fails (ms) | ≤ 200 | 78.8, 73.7, 104 | 77.7 |
| `stacked-queues` | voice delay added at 85% load (ms) | ≤ 5 | **11.7**, **9.1**, 2.7 | 1.7 |
|  | the same, saturated (ms) | ≤ 15 | **21.1**, 8.6, 6.1 | 4.2 |
|  | the same, worst shop, with a varying rate (ms) | ≤ 30 | 22.8, 21.1, 17.5 | 17.5 |
| `reordering` | goodput of one flow on 20 ms and 600 ms (%) | ≥ 88 | void, void, void | 92.8 |
|  | spurious retransmissions (%) | ≤ 0.1 | void, void, void | 0 |
| `herding` | voice delay added, worst shop (ms) | ≤ 30 | void, void, 9.7 | 8.4 |
|  | the same, pooled, while the upstream is degraded (ms) | ≤ 20 | void, void, 9.9 | 8.9 |
|  | path reversals of a call | ≤ 2 | void, void, 1 | 1 |
|  | swing of the fiber upstream (%) | ≤ 15 | void, void, 3.2 | 3.6 |
|  | swing of the LTE carrier (%) | ≤ 20 | void, void, 5.1 | 6.5 |
| `cross-traffic` | slowest shop beside Cubic (kbit/s) | ≥ 4,500 | 6,153, void, void | 6,336 |
| `real-lte` | voice delay added (ms) | ≤ 30 | 26.1, 26.6, 26.3 | 24.1 |
|  | load of the recorded link (%) | ≥ 65 | 68.4, 69, 69.1 | 68.8 |
|  | its goodput (%) | ≥ 59 | 63.4, 64.0, 64.1 | 63.8 |
|  | voice delay added with fiber beside it (ms) | ≤ 5 | **7.4**, **7.5**, **7.4** | 1.7 |
| `real-lte`, second set | voice delay added (ms) | ≤ 30 | 26.1, 26.1, 25.9 | |
|  | load of the recorded link (%) | ≥ 65 | 68.9, 69.6, 68.4 | |
|  | voice delay added with fiber beside it (ms) | ≤ 5 | 3.1, 2.8, 2.7 | |

In the failed `real-lte` runs, the call's downward direction, which carries nothing else, had a p99 of 3.2 to 3.5 ms above its
least delay. The 5 ms targets therefore need a quiet host.

## The final runs

Commit `3d2e169`, release build, on an otherwise idle machine. `hub-faults`, `failover-storm` and `herding` had all 32 cores. The
others ran two or three at a time on separate cores. Nothing was repeated. The previous set, at `2e76794`, had one miss too: 6.8 ms
against 5 in `stacked-queues` on seed 3.

- **`stacked-queues` missed its queue limit on the file's seed,** a check that no earlier recorded run had failed. After the RTT rose from
  60 to 400 ms, one of the two shops fell to 5 of 20 Mbit/s, where the other kept its rate. Its doubling steps then overshot 8 s later, and it queued
  up to 192 ms for 1.5 s. Why it fell further was not traced. Thirty simulated seeds with ten such shops each gave 20 to 25 ms, with
  identical figures for `2e76794`. Three real runs of those ten shops gave 28, 27 and 35 ms, and 29, 26 and 36 ms for `2e76794`.
  So the event is rare, and no change since then is a known cause. It is not fixed.
- **`herding`'s worst shop rose** from 9.7 to 11.5 ms at `2e76794` to 10 to 23 ms. The pooled and the simulated figures did not. Calls now
  return more slowly after repeated overloads ([path-moves.md](path-moves.md)); whether that is the cause was not examined.
- **`failover-storm` with 525 shops** holds every check but voice delay: 3, 5 and 19 shops exceed 30 ms, with 33, 31 and 53 ms at worst.
  No cheaper protocol would rescue the full file. In the simulator a shop causes 195 packets a second at its hub, of which 100 are voice and about 45 are camera frames.
- Two later runs only tried the documented commands, on a host that had become noisy. `connector-faults` was void, at 5.0 ms of lateness, with every
  check holding. `reference-shop` passed with 3.9 ms, where the baseline failed with 6.8.

### reference-shop

| metric | filters | limit | seed 101 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_added_rtt_p99_ms` |  | ≤ 30 (brief) | 5.6 | 5.6 | 5.8 |
| `link_load_pct` | upload, both; fiber; up | ≥ 90 (brief) | 98.6 | 98.4 | 98.9 |
| `voice_delivered_pct` |  | ≥ 99 (brief) | 100 | 100.0 | 100 |
| `flow_resets` |  | ≤ 0 (brief) | 0 | 0 | 0 |
| `voice_added_rtt_p99_ms` | upload | ≤ 5 (target) | 4.2 | 4.5 | 3.6 |
| `voice_added_rtt_p99_ms` | both | ≤ 10 (target) | 5.6 | 5.6 | 5.8 |
| `goodput_pct` | upload; up | ≥ 88 (target) | 92.7 | 92.6 | 92.9 |
| `goodput_pct` | both; down | ≥ 82 (target) | 92.2 | 92.0 | 92.2 |
| `payment_added_p99_ms` | upload, both | ≤ 25 (target) | 7.2 | 6.0 | 7.0 |
| `stall_max_ms` | cut; voice | ≤ 150 (target) | 91.0 | 82.8 | 82.0 |
| `stall_max_ms` | cut; payment | ≤ 200 (target) | 80.1 | 69.6 | 104 |

### stacked-queues

- seed 102: FAIL stacked-queues: link_queue_p99_ms is 143.3, limit <= 60 [rerouted up settled; shop-11 (rerouted), 1 of 2 fail]

| metric | filters | limit | seed 102 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_added_rtt_p99_ms` | load-85, greedy, varying, steps, shallow, distant | ≤ 30 (brief) | 18.7 | 18.6 | 19.3 |
| `voice_delivered_pct` | load-85, greedy, varying, steps, shallow, distant | ≥ 99 (brief) | 99.9 | 99.8 | 99.9 |
| `voice_unaccounted_pct` | too-distant | ≤ 1 (brief) | 0 | 0 | 0 |
| `goodput_pct` | greedy, varying, steps, shallow, distant; up | ≥ 78 (brief) | 89.5 | 89.8 | 90.6 |
| `goodput_pct` | greedy; down | ≥ 78 (brief) | 91.9 | 92.0 | 92.1 |
| `goodput_pct` | rerouted, too-distant; up | ≥ 73 (target) | 88.2 | 93.4 | 93.4 |
| `link_load_pct` | greedy, varying, steps, shallow; up | ≥ 90 (brief) | 97.7 | 97.5 | 98.5 |
| `goodput_pct` | load-85; up | ≥ 98 (brief) | 99.9 | 99.9 | 99.9 |
| `voice_added_rtt_p99_ms` | load-85 | ≤ 5 (target) | 3.6 | 3.7 | 3.0 |
| `voice_added_rtt_p99_ms` | greedy, steps | ≤ 15 (target) | 5.9 | 6.0 | 5.3 |
| `link_load_pct` | rerouted; up | ≥ 80 (target) | 94.6 | 99.7 | 99.7 |
| `link_queue_p99_ms` | rerouted; up | ≤ 60 (target) | **143** | 21.5 | 29.7 |

### reordering

| metric | filters | limit | seed 103 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_added_rtt_p99_ms` |  | ≤ 30 (brief) | 4.0 | 3.7 | 4.8 |
| `wire_per_payload` | fiber-satellite, lossy; up | ≤ 1.3 (brief) | 1.07 | 1.07 | 1.07 |
| `spurious_retransmit_pct` |  | ≤ 1 (brief) | 0 | 0 | 0 |
| `spurious_retransmit_pct` |  | ≤ 0.1 (target) | 0 | 0 | 0 |
| `wire_per_payload` | fiber-satellite; up | ≤ 1.09 (target) | 1.07 | 1.07 | 1.07 |
| `wire_per_payload` | three-links; down | ≤ 1.09 (target) | 1.07 | 1.07 | 1.07 |
| `goodput_pct` | fiber-satellite; up | ≥ 88 (target) | 92.7 | 92.6 | 92.7 |
| `goodput_pct` | three-links; down | ≥ 88 (target) | 92.6 | 92.6 | 92.5 |
| `goodput_pct` | lossy; up | ≥ 85 (target) | 92.5 | 92.4 | 92.5 |
| `goodput_pct` | small-files; up | ≥ 75 (target) | 92.0 | 91.7 | 91.8 |

### herding

| metric | filters | limit | seed 104 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_added_rtt_p99_ms` |  | ≤ 30 (brief) | 23.1 | 21.3 | 10.2 |
| `voice_delivered_pct` |  | ≥ 99 (brief) | 99.9 | 99.9 | 99.9 |
| `path_reversals` | 8 to 44 s | ≤ 2 (brief) | 0 | 1 | 1 |
| `path_reversals` | 44 to 70 s | ≤ 2 (brief) | 1 | 1 | 1 |
| `payments_failed` |  | ≤ 0 (brief) | 0 | 0 | 0 |
| `flow_resets` |  | ≤ 0 (brief) | 0 | 0 | 0 |
| `upstream_swing_pct` | up; isp; 13 to 30 s | ≤ 15 (target) | 3.8 | 2.42 | 3.4 |
| `upstream_swing_pct` | up; carrier; 13 to 30 s | ≤ 20 (target) | 6.1 | 5.7 | 5.1 |
| `goodput_pct` | up; 13 to 30 s | ≥ 85 (target) | 90.4 | 90.4 | 90.4 |
| `voice_delivered_pct` |  | ≥ 99 (target) | 99.8 | 99.8 | 99.8 |
| `voice_added_rtt_p99_ms` | 11 to 30 s | ≤ 20 (target) | 10.1 | 9.6 | 10.8 |

### cross-traffic

| metric | filters | limit | seed 105 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_added_rtt_p99_ms` | 14 to 30 s | ≤ 60 (target) | 54.8 | 53.8 | 53.5 |
| `voice_delivered_pct` |  | ≥ 99 (brief) | 99.8 | 99.9 | 99.9 |
| `payload_min_kbit` | bulk; up; 14 to 30 s | ≥ 4500 (target) | 6,177 | 6,249 | 6,271 |
| `voice_added_rtt_p99_ms` | 36 to 40 s | ≤ 30 (target) | 5.3 | 5.5 | 4.9 |

### real-lte

| metric | filters | limit | seed 106 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_added_rtt_p99_ms` |  | ≤ 30 (brief) | 25.9 | 26.1 | 26.2 |
| `voice_delivered_pct` |  | ≥ 99 (brief) | 99.9 | 100.0 | 99.9 |
| `link_load_pct` | lte-only; up | ≥ 65 (target) | 68.5 | 69.6 | 69.3 |
| `goodput_pct` | lte-only; up | ≥ 59 (target) | 63.5 | 64.5 | 64.2 |
| `goodput_pct` | with-fiber; up | ≥ 84 (target) | 90.0 | 90.0 | 90.1 |
| `link_load_pct` | with-fiber; lte; up | ≥ 90 (target) | 93.0 | 92.9 | 93.3 |
| `voice_added_rtt_p99_ms` | with-fiber | ≤ 5 (target) | 2.85 | 2.91 | 2.88 |

### hub-faults

| metric | filters | limit | seed 107 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `stall_max_ms` | fiber, lte, satellite; payment, voice, video, bulk | ≤ 3000 (brief) | 2,225 | 2,140 | 915 |
| `flow_resets` | fiber, lte, satellite | ≤ 0 (brief) | 0 | 0 | 0 |
| `payments_failed` | fiber, lte, satellite | ≤ 0 (brief) | 0 | 0 | 0 |
| `voice_added_rtt_p99_ms` | fiber, lte; 3 to 10 s; bystanders | ≤ 30 (brief) | 12.3 | 18.4 | 18.5 |
| `backlog_max_kb` |  | ≤ 16000 (brief) | 3,510 | 3,470 | 2,964 |
| `voice_added_rtt_p99_ms` | fiber, lte | ≤ 30 (brief) | 13.0 | 12.6 | 13.2 |
| `voice_delivered_pct` | fiber, lte | ≥ 99 (brief) | 99.7 | 99.8 | 99.8 |
| `goodput_pct` | fiber; up | ≥ 70 (brief) | 89.3 | 89.2 | 89.7 |
| `link_mean_kbit` | cameras; lte; up; 7 to 18 s | ≥ 1000 (brief) | 1,653 | 1,620 | 1,705 |
| `link_peak_kbit` | cameras; lte; up; 31 to 44 s | ≤ 200 (brief) | 34.4 | 21.9 | 21.9 |
| `stall_max_ms` | fiber; payment, voice | ≤ 300 (target) | 191 | 191 | 192 |
| `stall_max_ms` | lte; payment, voice | ≤ 700 (target) | 279 | 327 | 322 |
| `policy_ack_max_ms` | 3 | ≤ 2500 (target) | 1,208 | 1,178 | 1,195 |

### connector-faults

| metric | filters | limit | seed 108 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `voice_delivered_pct` | 23 to 30 s | ≥ 99 (brief) | 100 | 100 | 99.7 |
| `flow_resets` | 0 to 18 s | ≤ 0 (brief) | 0 | 0 | 0 |
| `stall_max_ms` | payment; 23 to 30 s | ≤ 300 (target) | 47.3 | 22.3 | 24.4 |

### rough-network

| metric | filters | limit | seed 112 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `flow_resets` |  | ≤ 0 (brief) | 0 | 0 | 0 |
| `payments_failed` |  | ≤ 0 (brief) | 0 | 0 | 0 |
| `backlog_max_kb` |  | ≤ 16000 (brief) | 11,687 | 11,846 | 11,704 |
| `voice_unaccounted_pct` | 25 to 30 s | ≤ 1 (brief) | 0 | 0 | 0 |
| `stall_max_ms` | payment, voice, video, bulk; 30 to 40 s | ≤ 3000 (brief) | 422 | 453 | 365 |
| `voice_delivered_pct` | 0 to 25 s | ≥ 98 (brief) | 99.5 | 99.7 | 99.7 |
| `stall_max_ms` | payment; 12 to 24 s | ≤ 400 (target) | 152 | 137 | 56.5 |
| `goodput_pct` | up; 0 to 5 s | ≥ 78 (target) | 80.5 | 85.6 | 88.5 |

### failover-storm

- seed 109: FAIL failover-storm: voice_added_rtt_p99_ms is 238.9, limit <= 30 [bystanders; shop-104 (shops), 649 of 649 fail, only 92.7% of the datagrams were delivered]
- seed 2: FAIL failover-storm: voice_added_rtt_p99_ms is 193.8, limit <= 30 [bystanders; shop-626 (shops), 673 of 673 fail]
- seed 3: FAIL failover-storm: voice_added_rtt_p99_ms is 219.6, limit <= 30 [bystanders; shop-443 (shops), 673 of 673 fail]

| metric | filters | limit | seed 109 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- | --- |
| `stall_max_ms` | payment, voice, video, bulk | ≤ 3000 (brief) | 2,455 | 1,842 | 1,869 |
| `flow_resets` |  | ≤ 0 (brief) | 0 | 0 | 0 |
| `voice_added_rtt_p99_ms` | bystanders | ≤ 30 (brief) | **239** | **194** | **220** |
| `voice_added_rtt_p99_ms` |  | ≤ 30 (brief) | **239** | **194** | **220** |
| `voice_delivered_pct` |  | ≥ 99 (brief) | **85.3** | 99.3 | **95.3** |
| `goodput_pct` | up | ≥ 95 (brief) | **31.0** | **55.6** | **52.9** |
| `stall_max_ms` | payment, voice | ≤ 300 (target) | **1,675** | **447** | **527** |
| `hub_peak_to_mean` | 10 to 20 s | ≤ 1.15 (target) | 1.00 | 1.02 | 1.01 |

| scenario | seed file | seed 2 | seed 3 |
| --- | --- | --- | --- |
| reference-shop | pass | pass | pass |
| stacked-queues | FAIL | pass | pass |
| reordering | pass | pass | pass |
| herding | pass | pass | pass |
| cross-traffic | pass | pass | pass |
| real-lte | pass | pass | pass |
| hub-faults | pass | pass | pass |
| connector-faults | pass | pass | pass |
| rough-network | pass | pass | pass |
| failover-storm | FAIL | FAIL | FAIL |

