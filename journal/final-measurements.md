# Final measurements of the second release

Namespaces on 32 virtual cores of a shared AMD EPYC host (family 25, model 1), Linux 6.18, release profile. Every run is listed, and no
failed run was repeated to get a pass. The CPU series ran `b99b4b0`; the scenarios ran `3604743`, which adds a fix to upgrades.

## CPU time

The cases ran in turn, alone on the machine. Seeds were the file's, the file's, 2 and 2: the script advanced its seed only every second
round, and its time limit ended the series in the fourth. No run was void, and none under nestgate violated an invariant.
The runs with 70 and 140 shops had 9 s of warm-up and 6 s of traffic.

| figure | `5796d34` | `b99b4b0` |
| --- | --- | --- |
| 70 shops, hub cores | 0.62, 0.63, 0.64 | 0.45, 0.45, 0.45 |
| connector cores | 1.35, 1.38, 1.36 | 0.95, 0.96, 0.96 |
| voice, ms | 13.9, 29.8, 18.8 | 11.2, 10.6, 10.9 |
| 140 shops, hub cores | 0.73, 0.72, 0.72 | 0.42, 0.45, 0.42 |
| connector cores | 1.73, 1.78, 1.80 | 1.10, 1.15, 1.09 |
| voice, ms | **80, 93, 37** | 13.0, 12.4, 12.5 |
| largest shop, MB | **24.2, 23.8, 23.3** | 12.0, 12.9, 12.1 |
| one flow, Gbit/s | **3.99, 3.90, 3.88, 3.64** | 5.62, 5.89, 5.96, 5.21 |

Bold figures miss their limit. With 140 shops, CPU time fell to 61% of the first release's, not to under half. For 70 shops, wireguard-go
0.0.20250522 took 1.92, 1.94 and 1.93 cores, and delivered 73 to 135 datagrams later than 150 ms.

`5796d34` has no `--shop-processes 20`, so only `b99b4b0` ran these:

| figure | `hub-share` | with 2 hub workers and 3 per connector | `failover-storm` |
| --- | --- | --- | --- |
| Gbit/s | 3.54, 3.40, **3.26**, 3.58 | 3.36, 3.35, 3.36, 3.36 | 0.58 |
| hub cores | 0.97, 0.83, 0.95, 0.88 | **1.20, 1.15, 1.01, 1.04** | 1.41, 1.40, 1.37, 1.42 |
| connector cores | 2.76, 2.39, 2.69, 2.59 | **3.33, 3.16**, 2.97, **3.10** | 6.58, 6.50, 6.42, 6.62 |
| voice, ms | **41.6, 35.1, 49.3, 42.3** | 15.1, 13.6, 13.1, 14.1 | 13.0, 11.9, 10.2, 12.3 |
| worst control stream, ms | 3.9, 3.2, 4.3, 5.2 | 5.2, 4.3, 4.2, 4.5 | 6.8, 7.2, 2.6, 5.1 |
| largest shop, MB | **16.7**, 15.0, 15.0, **16.3** | 13.6, 12.9, 13.5, 12.9 | 10.6 |
| stall of payments and voice, ms | | | 72, 75, 69, 71 |

The control stream shows that the lab does not cause `hub-share`'s voice delay. Rates above the offered 3.35 Gbit/s are a backlog from the warm-up.
`failover-storm` misses its target of three cores; fewer connector workers would batch more, and were not measured.

## Scenarios

`crash-in-brownout` ran alone. The others ran three at a time under `taskset`: `hub-faults` (with etcd) and `stacked-queues` on 16 cores, the rest on two sets of 8.

**The first round, on the files' seeds, was void** except for its last run, `stacked-queues`. The virtual cores waited 1,991 s in all for the host's,
against 61 s and 21 s in the other rounds, and the harness was 4 to 15 ms late. So each other scenario has two valid seeds, not three.

| scenario and figure | the file's seed (void) | seed 2 | seed 3 |
| --- | --- | --- | --- |
| `reference-shop` voice, ms; goodput, % | **58; 20** | 3.33; 95.1 | 3.76; 95.1 |
| the same on `5796d34` | **142; 4** | 3.15; 92.9 | **7.33**; 92.6 |
| `hub-faults` stall on fiber; on LTE; bystanders' voice, ms | 135; 204; **42** | 81; 180; 29.3 | 85; 143; 16.1 |
| the same on `5796d34` | **656**; 678; **184** | 197; 327; 14.8 | 218; 323; **183** |
| `crash-in-brownout` stall, ms; least LTE share, kbit/s | 81; **521** | 76; 840 | 77; 972 |
| `radio-jitter` load at 25 to 40 ms, %; voice at up to 10 ms, ms | **2; 99** | 91.8; 28.2 | 90.5; **55.8** |
| `realtime-overload` payload, Mbit/s; voice, ms | **5.3; 61** | 18.2; 3.8 | 18.3; 3.7 |
| `carrier-throttle` settled goodput, % | **72** | 93.8 | 94.3 |
| `lossy-links` voice delivered, %; payments, ms; goodput, % | 99.94; **63; 48** | 99.93; 35; 87.0 | 99.94; 26; 86.8 |

- `stacked-queues` passed on all three seeds, with 12.9, 13.6 and 13.6 ms added to voice.
- **`radio-jitter` failed on seed 3 in a valid run** (0.82 ms late). It also missed the rural shops' load (87.8% against 90), and voice at 25 and 40 ms of jitter
  (71.9 against 62, and 92.9 against 92). Both runs of `5796d34` that started beside it failed on voice too, which suggests a stall of the host.
  That is not proven, and the failure stands.
- The only invariant violations were in `5796d34`'s void `hub-faults` run: 3 of invariant 2 and 63 of invariant 5.
- On the starved host, both builds left their links almost empty. How much of that is the controller's reaction to scheduling delay was not traced.
