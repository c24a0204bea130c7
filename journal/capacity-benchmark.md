# A capacity benchmark with loss, other mixes and several hubs

This continues [capacity.md](capacity.md). Figures are from namespaces on one machine.

## Problem

The benchmark had one mix, one hub and lossless fiber, and gave only whole cores. The same gateways carried a third to a half as much per core on other
mixes. The lab offered 525 shops on 32 cores, and many runs near the capacity were void.

## Options

| subject | option | verdict |
| --- | --- | --- |
| interrupts | idle time in `/proc/stat` | No: this kernel counts an idle core's interrupts as idle |
| | **a `SCHED_IDLE` thread that spins on the interrupts' core, and sums its gaps over 1 µs** | Kept. It read 0.035 on an idle core of a busy machine, and includes steal time |
| | the same on every core | Not built: it would change a worker's wake-ups. Interrupts that share a worker's core are not reported |
| cores | a number of cores and of connectors | Replaced by `--layouts`, which also gives several hubs |
| the lab's cost | a faster lab | Not done. At 220 shops it took 29 millicores a shop on a Xeon: 54% in hosted shops, 22% in the emulator, 15% in generators and 8% in shop processes. No function in user space had over 4% of it |
| | **no drops at a full veth ring** | Kept (`f645cc4f`). The ring has 256 entries, and the harness dropped 3,629 packets in that run, which the gateways take for loss. Packets now wait up to 5 ms |

The lab still reserves one of its own cores for each worker, which stays idle once the benchmark has moved that worker.

The first series on an idle machine was lost: it lacked `nft`, each start failed after 60 s, and the search took that for a load that was not carried.
The benchmark now ends with the error.

## Method of the runs

An idle guest with 32 AMD EPYC cores, release builds, 7 s of warm-up and 4 s of traffic. The layout is `hub,connector,connector,interrupts` unless stated.
"0.2.1" is `a86962d9` with `f645cc4f` applied to its emulator, so both builds have the same links and its gateways are unchanged. Hosted shops run each
build's own code. Cells have the shops, the delivered percentage, voice in ms, and the millicores a shop of hub + connectors + interrupts. Over 100% is a
backlog of the warm-up. Carried loads are bold, and a star marks a void run.

## The first stages of the fast path, `7d1ff798`

One run per load. "No end" means that the drain had not ended after 14 s, when the benchmark stops the lab.

| mix | 0.2.1 | `7d1ff798` |
| --- | --- | --- |
| fleet | 280: 82, 18, 2.8 + 7.1 + 2.2. With 4 to 7 cores of steal: 240: 62, 195\*; 200: 92, 57\* | **240**: 109, 14, 3.4 + 7.6 + 2.5; 320 and 400: no end |
| fleet, 0.1% loss | 240: 91, 18\*, 3.1 + 8.2 + 2.5; 200: 98, 19; with 6 cores of steal **160**: 107, 42\* | 280: 92, 16, 2.9 + 7.1 + 2.1; 360: no end |
| fleet, `hub+interrupts,connector,connector,connector` | 300: 50, 31, with invariant 2 violated | |
| fleet, `hub,hub+interrupts,connector,connector` | | 400 and 480: no end |
| fleet, two hubs and four connectors on seven cores | | 700: no end, with full connectors and the lab at 16 cores |
| downloads | 240: 80, 12, 2.8 + 8.2 + 1.3; 320: 33, 19 | 320: 88, 25, 2.2 + 6.1 + 0.9; 480: 19, 22, with invariant 2 violated |
| uneven | **250**: 105, 14, 2.9 + 7.1 + 2.2 | 400: 90, 17, 2.1 + 4.7 + 1.7 |
| realtime | **160**: 100, 18, 2.8 + 11.2 + 2.7; 210: 95, 18 | 210: 94, 18, 2.5 + 9.2 + 2.1; 310: 33, 16\*, with invariant 5 violated |
| connections | **160**: 101, 9, 2.9 + 11.2 + 1.9; 210: 92, 14 | 210: 93, 11, 2.5 + 9.5 + 1.6; 260: 84, 24 |
| voice, 20 calls a shop | **90**: 100, 9, 4.9 + 15.5 + 3.9; 120: 61, 170\*, with invariant 5 violated | 120: 78, 92\*; 180: 2\*; both with invariant 5 violated |

With two connectors, they took 1.7 to 2.0 cores in every run that failed. Beyond the capacity, both builds deliver less than at it.

## The fast path, `1b49010b`

Three alternating series in steps of 30 shops, on another such guest. Each series began at the last load of the one before.

| mix, series | 0.2.1 | `1b49010b` |
| --- | --- | --- |
| fleet, 1 | with 4 to 5 cores of steal: **210**: 105, 36\*; 240: 88, 34\* | **270**: 119, 21, 3.0 + 7.2 + 2.0; 300: 95, 20 |
| fleet, 2 | **210**: 106, 15; **240**: 102, 14, 3.3 + 7.5 + 2.2; 270: 98, 14 | **270**: 101, 13, 2.9 + 5.5 + 2.2; 300: no end |
| fleet, 3 | **240**: 109, 14, 3.1 + 7.9 + 2.5; 270: 93, 16 | **240**: 108, 14, 3.3 + 7.0 + 2.5; 270: 95, 15; 300: 98.6, 17 |
| 0.1% loss, 1 | **210**: 99.5, 15; **240**: 108, 14, 3.1 + 8.0 + 2.3; 270: 90, 14 | **270**: 106, 19; **300**: 99.3, 17, 2.7 + 6.2 + 2.0; 330: 87, 17 |
| 0.1% loss, 2 | **210**: 106, 12, 3.4 + 8.3 + 2.4; 240: 93, 16; 270: 85, 15 | **270**: 101, 16, 3.0 + 6.6 + 2.0; 300: 89, 16; 330: 87, 21 |
| 0.1% loss, 3 | **210**: 107, 13, 3.4 + 8.8 + 2.5; 240: 88, 15 | **270**: 102, 18, 3.0 + 7.3 + 2.2; 300: 80, 18 |
| downloads | **180**: 100, 17; **210**: 100, 15, 3.3 + 7.2 + 1.4 | **240**: 119, 14, 3.1 + 6.8 + 1.2; 280: 95, 22 |
| uneven | 290: 97, 15, 2.5 + 6.3 + 1.8 | 360: 90, 26, 2.1 + 5.0 + 1.6 |
| fleet, three hubs on one core | **180**: 101, 13, 5.2 + 8.6 + 4.0 | not run |
| fleet, 3 hubs, 6 connectors and 2 cores for interrupts | not run | 600: 102, 36\*, 4.3 + 9.2 + 2.6, with invariant 2 violated |

**Twice the shops is missed:** the medians rose by 13% without loss and by 29% with it, where voice is also 2 to 6 ms later. Both connectors are full at the limit.

## Fewer events, the hub's stages and larger windows, `1bd81988`

Three alternating series on another idle guest, with 20 s of warm-up and 6 s of traffic, and under 0.05 cores of steal. Each had at most three runs. A star here means that the lab dropped 220 to 5,954 packets.

| mix, series | 0.2.1 | `1bd81988` |
| --- | --- | --- |
| fleet, 1 | **240**: 100, 12.3, 3.6 + 7.5 + 2.2; 270: 92, 13.4 | **360**: 107, 16.3\*; **390**: 107, 15.0\*, 2.3 + 4.5 + 1.9; 420: 90, 16.8\* |
| fleet, 2 | **210**: 103, 13.1, 3.5 + 7.9 + 2.5; 240: 98.6, 13.5 | **360**: 110, 16.8\*; **390**: 108, 15.5\*, 2.4 + 4.3 + 1.9; 420: 98.3, 15.1\* |
| fleet, 3 | **240**: 100, 12.8, 3.2 + 7.2 + 2.4; 270: 92, 13.4 | **360**: 108, 14.1; **390**: 105, 14.9\*; **420**: 106, 14.6\*, 2.2 + 4.1 + 1.9 |
| 0.1% loss, 1 | **210**: 99.3, 12.9, 3.3 + 8.1 + 2.5; 240: 98, 13.3 | **360**: 100, 17.1\*, 2.5 + 5.1 + 2.0; 390: 95, 15.5\* |
| 0.1% loss, 2 | **240**: 102, 14.2, 3.3 + 7.7 + 2.2; 270: 93, 14.0 | **360**: 106, 17.3, 2.4 + 5.0 + 2.1; 390: 92, 16.1 |
| 0.1% loss, 3 | **210**: 101, 13.3, 3.2 + 7.6 + 2.4; 240: 97, 13.5 | **360**: 99.3, 13.3, 2.6 + 4.5 + 1.7; 390: 92, 15.3\* |

The medians rose by 1.6 and 1.7 times, but voice is within 15 ms in only two of the six series. Over 100% means that the backlog of the start was still draining after 20 s, and a window of 6 s can catch a
good or a bad part of that. An earlier commit, `74710894`, delivered 57 to 72% at 480 shops, with 0.9 cores in the hub and 1.9 in the connectors.

What stands in the way of 480: the hub needs 2.05 millicores and has 2.2, of which half is the kernel's `sendmmsg`; the connectors need 4.1 with no margin; and the overload limits cut too deep and recover slowly.
Per-worker flat tables for streams are still not built. A build with profile-guided optimization is not tried.

## Open

- The lab offered 600 shops on 21 cores, but was 5.5 ms late and dropped 10,663 packets. It has 28 in the default layout. A valid run of twice 0.2.1's load is not shown.
- That run violated invariant 2, as did overloaded runs of both builds, and the benchmark does not print which kind. A repeat on a Xeon
  with `END_TIMEOUT_S` raised to 100 (void, 77% delivered) had 274 violations, all `late_bytes` and none `lost_bytes`.
- Seven overloaded runs of the fast path, and none of 0.2.1, did not end their drain in 14 s, but 0.2.1 ran at lower loads. At an equal 400 shops
  on the Xeon (one void run each), the fast path delivered 81% and drained in time, and 0.2.1 delivered 42% with 374 `late_bytes` violations.
- Many runs delivered over 100%, so the start of traffic takes longer than the warm-up of 7 s. With windows of 4 s, a series is uncertain by a step. Use the defaults or longer.
- The lab may be what limits `voice`: it dropped over 100,000 packets in each run that failed. With 1,100 calls on five cores, the one generator beside the connector was 139 ms late at p99.
  `assign_hosts` counts flows and not datagrams, so give calls more generators before trusting a limit of that mix.
- The peers have not run with this benchmark.
