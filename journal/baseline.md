# The baseline

The baseline is commit `94d74b4f01727d2ad034d31208da4c1ad25af93c`. It passes `nestgate demo`,
the applications test, and `reference-shop` with `--basis brief` under both runners. Later work is
measured against its release build.

## Figures

`scenarios/reference-shop.toml`, seed 101, full length. The namespace run had 8 cores of a 32-core
AMD EPYC virtual machine, while compilers loaded 16 others.

| check | limit | simulated | namespaces |
| --- | --- | --- | --- |
| voice delay added, p99, all shops, settled (ms) | 30 | 3.7 | 18.3 |
| fiber load (%) | 90 | 99.9 | 99.4 |
| voice delivered (%) | 99 | 100 | 100 |
| target: voice delay added, uploading shops (ms) | 5 | 1.9 | **11.2** |
| target: voice delay added, both directions full (ms) | 10 | 3.7 | **18.3** |
| target: goodput up (%) | 88 | 93.4 | 93.2 |
| target: goodput down (%) | 82 | 92.8 | 92.7 |
| target: payment delay added, p99 (ms) | 25 | 3.8 | 18.9 |
| target: voice stall when fiber fails (ms) | 150 | 90 | 91 |
| target: payment stall when fiber fails (ms) | 200 | 84 | 88 |

In namespaces the hubs carried 564 Mbit/s at 0.64 Gbit/s per hub core, and 0.24 Gbit/s per hub or
connector core. Peak memory was 59 MB for a shop, 14 MB for a hub and 59 MB for a connector.

The demo added 12.1 ms to voice at 99.8% load, and its hub crash stalled flows for 228 ms. An earlier
run of it was void, with the emulator 6.4 ms late.

## The first candidate failed

`fc93b92`, nine commits earlier, was the first to pass the demo and the applications test. It passed
`reference-shop` in the simulator (5.8 ms), but failed twice in namespaces: 35.8 ms on 8 cores, and
47.4 ms on 16. The host was noisier in those runs (emulator 1.2 and 1.7 ms late at p99, against
0.3 ms above), so the code may not explain the whole difference. The commits in between were not
measured.

## Against `eb6c0d7`

Release builds of both commits ran alternately on an otherwise idle 32-core machine, in namespaces, at full length. The
three values are the file's seed, 2 and 3. In the first round the host withheld CPU time, and `herding` and `hub-faults`
were void for both commits; those values are in parentheses.

| scenario | figure | baseline | `eb6c0d7` |
| --- | --- | --- | --- |
| `reference-shop` | verdict | fail, pass, fail | pass, pass, pass |
| | voice, uploading shops (ms) | 4.8, 3.0, 46.9 | 3.1, 3.0, 3.7 |
| | voice, worst shop, settled (ms) | 41.9, 29.2, 60.0 | 4.4, 4.3, 4.8 |
| | goodput up (%) | 93.4, 93.4, 93.3 | 93.3, 93.3, 93.3 |
| | Gbit/s per hub core | 0.68, 0.71, 0.76 | 0.74, 0.74, 0.77 |
| `herding` | verdict | void, fail, fail | void, pass, pass |
| | voice, worst shop (ms) | (93), 57, 47 | (37), 10.2, 9.7 |
| `hub-faults` | verdict | void, pass, pass | void, pass, pass |
| | stall of payments and voice on fiber (ms) | (289), 191, 191 | (228), 191, 191 |
| | voice, worst shop (ms) | (90), 16.9, 18.7 | (34), 12.8, 12.4 |
| `single-flow` | Gbit/s | 1.4, 2.2, 2.5 | 1.8, 3.5, 3.7 |
| | voice (ms) | 42, 21, 25 | 73, 84, 36 |

- On a quiet machine the baseline's uploading shops can be as fast as the new code's, so that gain is inside the baseline's
  range. The gain is in the worst shop and in `herding`.
- The hub-failure stall and the hub's CPU at light load did not change.
- The faster single flow costs voice its 30 ms. It saturates a worker, and nothing yet keeps that worker's backlog short.

## Against `aa575a7`

Release builds ran alternately, three times each, in namespaces on an otherwise idle machine: Linux 6.18, 32 virtual AMD EPYC
cores. Both used the scenario files of `aa575a7` and their seeds. Each commit ran its own lab, and the newer lab pins shops to
cores at 55% of `hub-share`, so those rows compare the lab too. Void runs are in parentheses. The two sizes of `hub-share` had
6 s of warm-up and 5 s of traffic; the others ran at full length.

| scenario | figure | baseline | `aa575a7` |
| --- | --- | --- | --- |
| `reference-shop` | verdict | pass, fail, pass | pass, pass, pass |
| | voice, worst shop, settled (ms) | 22.8, 42.6, 6.0 | 3.3, 3.7, 3.5 |
| | voice, uploading shops (ms) | 4.4, 3.0, 3.8 | 2.5, 2.7, 2.5 |
| | goodput up (%) | 93.4, 93.4, 93.4 | 92.9, 92.9, 93.0 |
| | payment delay (ms) | 13.7, 5.2, 13.2 | 4.6, 3.9, 3.6 |
| | voice stall (ms) | 91, 88, 91 | 91, 82, 71 |
| | hub cores | 0.82, 0.78, 0.80 | 0.78, 0.81, 0.75 |
| | hub plus connector cores | 2.40, 2.28, 2.36 | 1.73, 1.79, 1.66 |
| `single-flow` | Gbit/s | 1.78, 2.57, 2.00 | 2.94, 3.13, 2.97 |
| | voice (ms) | 30, 19, 25 | 39, 23, 30 |
| | shop's peak memory (MB) | 44, 41, 48 | 43, 62, 47 |
| `hub-share-fifth` | Gbit/s per hub core | 0.80, (0.88), 0.76 | 1.08, 1.13, (1.02) |
| | Gbit/s per hub or connector core | 0.24, (0.26), 0.23 | 0.34, 0.35, (0.33) |
| | voice (ms) | 36, (41), 39 | 17, 16, (34) |
| 55% of `hub-share`, 2 connector workers | Gbit/s of 1.85 | (0.63), (1.04), 0.94 | 1.26, 1.72, 1.53 |
| | Gbit/s per hub core | (0.67), (1.14), 0.99 | 1.45, 1.78, 1.59 |
| | voice (ms) | (179), (175), 150 | 86, 80, 85 |
| | connections not drained (invariant 2) | (264), (46), 103 | 0, 0, 0 |

The hub's CPU on `reference-shop` did not change. Goodput there is 0.5 points lower, and the single flow's voice is no better.

## `5091071` against `b30b102`

The same method on another machine of that kind, with 5 s of traffic. The host withheld much CPU time in the first round.

| scenario | figure | `5091071` | `b30b102` |
| --- | --- | --- | --- |
| `single-flow` | Gbit/s | 2.95, 3.53, 3.79 | 3.18, 3.01, 3.46 |
| | voice (ms) | 23, 64, 46 | 17, 59, 20 |
| | hub cores | 0.69, 0.70, 0.70 | 0.60, 0.56, 0.64 |
| | peak memory of shop and connector (MB) | 36 to 47, and 17 | 50 to 53, and 27 |
| `hub-workers`, 1 worker | Gbit/s | (2.58), 2.67, 3.10 | 2.63, 3.63, 3.26 |
| | voice (ms) | (28), 41, 96 | 91, 104, 94 |
| `hub-share-fifth` | Gbit/s per hub core | 1.03, 1.08, 1.06 | (1.00), 1.06, 1.08 |
| | voice (ms) | 26, 24, 30 | (29), 22, 14 |
| | shop's peak memory (MB) | 17.8, 17.3, 17.5 | (27.8), 15.8, 15.8 |
| 55% of `hub-share`, 2 connector workers | Gbit/s of 1.85 | (0.82), 1.08, 1.13 | (0.75), 1.65, 1.85 |
| | Gbit/s per hub core | (0.88), 1.18, 1.25 | (1.12), 1.73, 1.92 |
| | voice (ms) | (146), 131, 136 | (139), 132, 28 |
| | violations of invariant 2 | (1), 0, 0 | (118), 0, 0 |

- The clear gain is at 55%, where the lab's pinning changed too. The single flow and the fifth's CPU are inside the old range.
- `aa575a7` has a worse range at 55% than the valid runs of `b30b102`, and its shops use 19 MB on the fifth. The two were not run
  alternately, so the machine may explain it.

## Faults of the measurement

These runs used `a3d705a` on a host that withheld much CPU time, with 8 s of warm-up and traffic on the fifth.

- Voice near 100 ms at 0.95 cores was the kernel's real-time throttling, which `dmesg` confirmed. Without real-time priority
  `single-flow` went from 58, 48, 57 ms to 11, 8, 23 ms, and `hub-workers` from 110, 97, (45) ms to 29, (59), 41 ms.
- Two of nestgate's three runs of the fifth were void. One, with the lab 28 ms late, fell to 0.06 Gbit/s and left 36 connections
  undrained. The others had 1.05 and (0.95) Gbit/s per hub core.
- Eight of nine WireGuard runs were void. With `GOMAXPROCS=1`, wireguard-go carried only (0.10), (0.37), (0.24) Gbit/s, at
  (0.15), (0.38), (0.24) per core. The final comparison therefore uses 2, which is 2.7 times cheaper than the default.
- wireguard-go first carried a third of the load: at its default MTU it pads full packets beyond the link's MTU.
- The MPTCP server first exited, because `net.mptcp.enabled` defaults to 0 on that kernel. The peer now sets it in its namespaces.

## `aa575a7` against `dbc5960`: inconclusive

`dbc5960` adds the handling of overloaded gateways. The host withheld so much CPU time that 8 of the 9 runs with many shops were
void. It withheld more during the runs of `dbc5960`, which also ran more scenarios. The runs neither show nor exclude a regression.

| scenario | figure | `aa575a7` | `dbc5960` |
| --- | --- | --- | --- |
| 55% of `hub-share`, 2 connector workers | Gbit/s of 1.85 | 1.18, (1.13), (0.45) | (0.87), (1.09), (0.86) |
| | Gbit/s per hub core | 1.29, (1.41), (0.85) | (1.01), (1.43), (1.24) |
| | voice (ms) | 125, (107), (172) | (144), (178), (155) |
| | violations of invariant 2 | 0, (0), (639) | (23), (4), (101) |
| `hub-share-fifth` | Gbit/s of 0.67 | not run | (0.65), (0.50), (0.63) |
| | voice (ms) | not run | (47), (67), (53) |
| `single-flow` | Gbit/s | not run | 2.72, 2.40, 2.97 |
| | voice (ms) | not run | 37, 63, 39 |

## Against `3d2e169`

`first-release-results.md` has this comparison. Earlier sections used shortened copies of `hub-share`;
`benchmarks/compare_builds.py` now derives its cases from the scenario files and runs them at full length. That changes the result
at 55%: an overloaded run accumulates 35 s of backlog instead of 11 s, and a 10 s drain may not clear it. 40% is the highest load
tried that passed three times.

The baseline's failed run of `hub-faults` had 2 violations of invariant 5, and its first run at 55% one of invariant 4. Its second
round met a noisy host (332 s of vCPU wait, against 3 to 57 s in the other five), and has both void runs.

## Thin against fat LTO

Fat LTO had only been compared with none. Both builds of `f8f841f` had one codegen unit, compiled at the same time, and ran
alternately. The host withheld CPU time during thin's first round.

| figure | fat | thin |
| --- | --- | --- |
| clean build (s) | 248 | 178 |
| text size (MB) | 12.7 | 13.7 |
| `single-flow` (Gbit/s) | 3.6, 3.7, 3.7 | 3.3, 3.8, 3.6 |
| `hub-workers-1` (Gbit/s) | 4.2, 3.6, 3.6 | 3.1, 4.4, 3.5 |
| `connector-workers-1` (Gbit/s) | 1.68, 2.03, 1.88 | 1.34, 1.97, 2.23 |
| `hub-share-fifth` (Gbit/s per hub core) | 1.06, 1.07, 1.08 | 1.05, 1.06, 1.07 |
| `hub-share-fifth`, shop's peak memory (MB) | 18.7, 18.5, 17.9 | 18.6, 19.4, 19.4 |

The speeds overlap, so release builds use thin LTO. It costs a shop about 0.8 MB, and the shop misses its 16 MB with either.

## Review of the peers

- MPTCP had no shaper, while WireGuard had one, so "MPTCP adds 94 ms" compared queue management with none. Behind HTB at the true
  rates it adds 4.4 to 8.2 ms at 91 to 93% goodput. nestgate's lead is on varying links and in failover.
- Setting both socket buffers with one line had cut the initial receive buffer from 128 KiB to 16 KiB. Restoring it did not help
  the shaped single flow, which stayed at 31 to 40% of fiber and satellite.
- Initial buffers of 8 MiB raised that flow to 93% shaped and 96% unshaped. In the same run, unshaped goodput on three links fell
  to 79%, and the payment stall rose to 4.5 s. The peer keeps the kernel's initial sizes. Runs with only one large buffer were all
  void, because two labs ran at once, so it is not known which buffer matters.
- Void runs were repeated without a trace in the table. It now counts them.
- Not done: CAKE or fq_codel in place of HTB's FIFOs, and kernel WireGuard, which the local kernel lacks; a UDP tunnel with
  failover beside MPTCP; and the cause of the lab's lateness under MPTCP with 70 shops.
