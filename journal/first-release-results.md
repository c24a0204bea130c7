# Results of the first release

Superseded: these figures were in `docs/` at `5796d34`, before the controller, the data path, the failover and the wire format were
rebuilt. They are unchanged here, and describe only the commits that they name. [docs/benchmarks.md](../docs/benchmarks.md) has the current ones.

The uncoupled stack's goodput of 0.48% and 0.32% below is not that of a conventional tunnel. That stack sprays packets on purpose, to
show reordering. With a lowest-RTT scheduler it reached 58 to 77% in `reordering`, simulated ([uncoupled-control.md](uncoupled-control.md#the-controls-scheduler)).

## Benchmarks

Figures are from **namespaces on one machine**, unless they say simulated. The machine is a KVM guest
with 32 vCPUs of a shared AMD EPYC host: Linux 7.3 for the acceptance scenarios, and Linux 6.18 for the rest.
Voice delay is the 99th percentile of the round trip above the best base RTT (metrics).

### Against the baseline

The baseline, `94d74b4`, is the first version that worked end to end. Release builds of it and of `3d2e169` ran
alternately on an otherwise idle guest, each with its own lab, on the files' seeds. Cells give three runs in order.

```sh
git worktree add ../baseline 94d74b4 && (cd ../baseline && cargo build --release --locked)
scripts/compare-builds --binaries ../baseline/target/release/nestgate target/release/nestgate
```

| scenario | figure | target | nestgate | baseline |
| --- | --- | --- | --- | --- |
| `reference-shop` | verdict | | pass, pass, pass | fail, pass, fail |
| | voice delay added, uploading shops (ms) | ≤ 5 | 2.4, 2.5, 2.5 | 4.0, 3.1, 3.1 |
| | the same, worst shop, settled (ms) | ≤ 30 | 3.0, 3.4, 3.3 | 42.7, 9.0, 30.3 |
| | goodput of three links (%) | ≥ 88 | 92.9, 93.0, 92.9 | 93.4, 93.4, 93.4 |
| | voice stall when fiber fails (ms) | ≤ 150 | 91, 82, 91 | 91, 91, 86 |
| `hub-faults` | verdict | | pass, pass, pass | fail, pass, pass |
| | stall of payments and voice on fiber (ms) | ≤ 300 | 192, 191, 191 | 193, 211, 191 |
| | stall of any flow on any link (ms) | ≤ 3,000 | 1,707, 1,745, 1,801 | 1,788, 1,635, 2,216 |
| | voice delay added, worst shop (ms) | ≤ 30 | 12.0, 11.8, 12.2 | 28.9, 25.5, 17.7 |

No run of `hub-faults` reset a flow. Voice delay fell, at a cost of 0.5 points of goodput, and the stalls did not change.
The same command measures throughput and memory.

### Against other tunnels

`scripts/compare-stacks` installs the peers, and runs `benchmarks/comparison.toml` under each stack in
turn, for three rounds. Cells give the median and the range, at `3d2e169`. No run was void. The host withheld
CPU time in the second and third rounds, which probably explains the upper ends of the delays under 25 ms.

![Voice delay against goodput for each stack](comparison.png)

|  | nestgate | uncoupled | WireGuard | WireGuard, shaped | MPTCP | MPTCP, shaped |
| --- | --- | --- | --- | --- | --- | --- |
| Three links: voice delay added, p99 (ms) | 2.46 (2.35 to 5.1) | 4.3 (1.41 to 5.7) | 40.5 (39.7 to 54.4) | 5.6 (2.52 to 18.8) | 100 (80.4 to 101) | 4.4 (4.4 to 8.2) |
| Three links: voice delivered (%) | 100 | 100 | 100 | 100 | 100 | 100 |
| Three links: goodput (%) | 92.9 (92.8 to 92.9) | 0.48 (0.43 to 0.55) | 56.5 | 55.9 (55.8 to 56) | 93.6 (92.7 to 95.1) | 91.9 (90.8 to 92.6) |
| Three links: payment delay added, p99 (ms) | 3.1 (2.91 to 6.9) | 4 (2.22 to 7.2) | 40.9 (40.8 to 57.8) | 6.5 (3.6 to 18.8) | 102 (81.2 to 127) | 7.1 (7 to 9.3) |
| One flow, fiber and satellite: goodput (%) | 93.6 (93.5 to 93.6) | 0.32 (0.23 to 0.35) | 75 | 74.3 (74 to 74.3) | 78.5 (74.5 to 84) | 33.6 (30.9 to 39.9) |
| One flow, fiber and satellite: bytes sent per payload byte | 1.07 | 2.20 (2.17 to 2.20) | 1.08 | 1.08 | 1.05 (1.05 to 1.06) | 1.04 (1.01 to 1.11) |
| LTE, saturated: voice delay added, p99 (ms) | 3 (2.97 to 5.2) | 833 (832 to 833) | 101 (99.6 to 107) | 4.2 (3.9 to 20.3) | 103 (101 to 110) | 4.1 (3.6 to 6.8) |
| LTE, saturated: goodput (%) | 92.5 (92.3 to 92.5) | 90.8 | 89.4 (89.4 to 89.6) | 88.7 (88.7 to 88.8) | 91.8 (91.7 to 91.8) | 90.9 (90.9 to 91) |
| LTE, 85% load: voice delay added, p99 (ms) | 2.06 (2.05 to 4.6) | 7.9 (5.1 to 8) | 123 (123 to 124) | 5.1 (4.2 to 17) | 24.2 (23.8 to 25.9) | 3.9 (3.8 to 6.4) |
| LTE, varying rate: voice delay added, p99 (ms) | 17.5 (16.6 to 17.6) | 290 (288 to 447) | 123 (122 to 124) | 49.7 (49.2 to 51.8) | 127 (124 to 128) | 42.3 (42.3 to 45.1) |
| LTE, varying rate: goodput (%) | 92.3 (91.7 to 92.4) | 65.9 (63 to 71.5) | 89.7 (89.6 to 89.7) | 80.1 (79.8 to 80.3) | 92.1 (91.9 to 92.1) | 82.1 (81.9 to 82.3) |
| Fiber fails for 10 s: longest voice stall (ms) | 81.6 (80.3 to 82.7) | 271 | 10,011 (10,010 to 10,014) | 10,011 (10,010 to 10,011) | 10,011 (10,010 to 10,026) | 10,011 (10,010 to 10,011) |
| Fiber fails for 10 s: longest payment stall (ms) | 99.7 (92 to 103) | 423 (422 to 423) | 15,031 | 14,999 (14,997 to 15,000) | 363 (332 to 876) | 256 (256 to 260) |
| CPU of the hub (cores) | 0.36 (0.34 to 0.37) | 0.40 (0.37 to 0.40) | 0 | 0 | 0 | 0 |
| CPU of the connector or server (cores) | 0.36 (0.33 to 0.38) | 0.39 (0.37 to 0.40) | 0.63 (0.61 to 0.66) | 0.70 (0.68 to 0.71) | 0.27 (0.26 to 0.30) | 0.23 (0.21 to 0.25) |

| stack | configuration |
| --- | --- |
| uncoupled | The conventional design: QUIC with Cubic inside QUIC with Cubic. It sprays bulk packets over all paths, and the false losses collapse its goodput. |
| WireGuard | gotatun 0.10.2, in user space, on the first uplink only |
| WireGuard, shaped | the same behind HTB at the link's true initial rate, with priority for voice and payments |
| MPTCP | shadowsocks-rust 1.25.0 on the kernel's MPTCP, with a subflow per uplink and socket buffers of up to 32 MiB |
| MPTCP, shaped | the same behind HTB on each uplink at its true initial rate, upward only, with priority for UDP |

Three links are fiber (50 Mbit/s, 20 ms), LTE (20 Mbit/s, 60 ms, 800 ms of buffer) and satellite
(10 Mbit/s, 600 ms). The peers' TCP used this machine's default, BBR. Their hub forwards in the kernel,
which the CPU rows do not count.

Where a peer wins or ties:

- On links whose rates are known and constant, a shaped peer's voice delay overlaps nestgate's, and shaped MPTCP also
  comes within about 2 points of its goodput on three links. nestgate is not told the rates, and leads when they vary.
- MPTCP has as much goodput on three links or more, sends about 2% fewer bytes, and uses less CPU.

What the peers' configuration costs them:

- MPTCP carries no UDP. Voice uses shadowsocks' relay on the first uplink, and nothing moves it or WireGuard to another.
  The stalls of 10 s are therefore those of a deployment without failover for those tunnels.
- MPTCP's single flow depends on its initial socket buffers. With 8 MiB it reaches 93% shaped and 96% unshaped, but unshaped
  goodput on three links falls to 79% (one run each, on a busy Linux 7.3 machine).

### Acceptance scenarios

`scripts/run-acceptance` runs each scenario once on each of three seeds (the file's, 2 and 3), with etcd
in the fault scenarios, and prints every check. `--runner sim` simulates them. For `real-lte`, pass the
path of a copy that has its capacity trace, which is not in the repository.

The results are from `3d2e169` on an otherwise idle machine. No run was void or repeated, and every invariant held.
[The journal](acceptance.md#the-final-runs) has every check.

#### Delay scenarios

All six keep every promise (`basis = "brief"`). One target is **missed** on one seed of `stacked-queues`. `herding` had the machine to itself,
and the others ran two or three at a time. In the simulator all pass, on the file's seed.

| scenario | check | limit | namespaces | simulated |
| --- | --- | --- | --- | --- |
| `reference-shop` | voice delay added, uploading shops (ms) | ≤ 5 | 4.2, 4.5, 3.6 | 1.6 |
|  | the same, both directions full (ms) | ≤ 10 | 5.6, 5.6, 5.8 | 2.6 |
|  | goodput of three links (%) | ≥ 88 | 92.7, 92.6, 92.9 | 92.9 |
|  | voice stall when fiber fails (ms) | ≤ 150 | 91, 83, 82 | 83 |
|  | payment stall when fiber fails (ms) | ≤ 200 | 80, 70, 104 | 76 |
| `stacked-queues` | voice delay added at 85% load (ms) | ≤ 5 | 3.6, 3.7, 3.0 | 1.7 |
|  | the same, saturated (ms) | ≤ 15 | 5.9, 6.0, 5.3 | 4.1 |
|  | the same, worst shop, with a varying rate (ms) | ≤ 30 | 18.7, 18.6, 19.3 | 17.3 |
|  | queue at p99 after the RTT rises to 400 ms, without a call (ms) | ≤ 60 | **143**, 22, 30 | 21 |
| `reordering` | goodput of one flow on 20 ms and 600 ms (%) | ≥ 88 | 92.7, 92.6, 92.7 | 92.8 |
|  | spurious retransmissions (%) | ≤ 0.1 | 0, 0, 0 | 0 |
| `herding` | voice delay added, worst shop (ms) | ≤ 30 | 23.1, 21.3, 10.2 | 8.2 |
|  | the same, pooled, while the upstream is degraded (ms) | ≤ 20 | 10.1, 9.6, 10.8 | 8.5 |
|  | path reversals of a call | ≤ 2 | 1, 1, 1 | 1 |
|  | swing of the fiber upstream (%) | ≤ 15 | 3.8, 2.4, 3.4 | 2.9 |
|  | swing of the LTE carrier (%) | ≤ 20 | 6.1, 5.7, 5.1 | 5.1 |
| `cross-traffic` | slowest shop beside Cubic (kbit/s) | ≥ 4,500 | 6,177, 6,249, 6,271 | 6,198 |
| `real-lte` | voice delay added (ms) | ≤ 30 | 25.9, 26.1, 26.2 | 24.1 |
|  | load of the recorded link (%) | ≥ 65 | 68.5, 69.6, 69.3 | 68.1 |
|  | voice delay added with fiber beside it (ms) | ≤ 5 | 2.9, 2.9, 2.9 | 1.7 |

The 5 ms targets need a quiet host. Beside a soak test and three other runs, `reference-shop` reached 6.2 ms, `stacked-queues`
11.7 and `real-lte` 7.5 ([at `1aa0d26`](acceptance.md#runs-on-a-noisy-host)).

#### Fault scenarios

`hub-faults`, `connector-faults` and `rough-network` pass on every seed. `failover-storm` **fails** on every seed, because its 1,050 shops and the lab
saturate the machine. With half of the shops, only its voice delay misses. All four pass
in the simulator. No hub fault resets a flow.

| scenario | check | limit | result |
| --- | --- | --- | --- |
| `hub-faults` | stall of payments and voice on fiber (ms) | ≤ 300 | 191, 191, 192 |
|  | stall of any flow on any link (ms) | ≤ 3,000 | 2,225, 2,140, 915 |
|  | voice delay added at shops on other hubs (ms) | ≤ 30 | 12.3, 18.4, 18.5 |
| `connector-faults` | payment stall 3 s after a connector dies (ms) | ≤ 300 | 47, 22, 24 |
| `rough-network` | stall after all hubs return (ms) | ≤ 3,000 | 422, 453, 365 |
| `failover-storm` | stall of any flow (ms) | ≤ 3,000 | 2,455, 1,842, 1,869 |
|  | stall of payments and voice (ms) | ≤ 300 | **1,675**, **447**, **527** |
|  | voice delay added, worst shop (ms) | ≤ 30 | **239**, **194**, **220** |
|  | voice delivered, worst shop (%) | ≥ 99 | **85.3**, 99.3, **95.3** |
|  | upward goodput, worst shop (%) | ≥ 95 | **31**, **56**, **53** |
| the same with 525 shops | stall of payments and voice (ms) | ≤ 300 | 199, 217, 203 |
|  | voice delay added, worst shop (ms) | ≤ 30 | **33**, **31**, **53** |

Give `hub-faults` an idle machine. On 16 busy cores, an earlier build exceeded its voice delay on two seeds of three, with 33 to 35 ms.

### Simulator and namespaces

| quantity | agreement |
| --- | --- |
| goodput, load and bytes sent on steady links | within about 1 point; 2 points in `rough-network` |
| goodput on the recorded LTE link | within 1 point, at 2 ms more delay |
| stalls at a fault | within 41 ms on fiber in `reference-shop` and `hub-faults`; the slowest flow's within 0.8 s |
| voice delay | 1 to 3 ms higher in namespaces on a quiet host; up to 17 ms for the worst of many shops, or on a busy host |
| the uncoupled control on saturated LTE | 832 ms simulated, 833 ms in namespaces |

The simulator's gateways take no time. A real datagram wakes three gateways, and the emulator between
them, and on a busy host each wake-up can take milliseconds.

### Senders on the routed path

`sudo .venv/bin/python benchmarks/routed_senders.py` gives each sender a shop with a call and one link of 20 Mbit/s and 60 ms.
It needs a release build, and the programs that `scripts/test` installs. The flood is UDP at twice the link's rate, and leaves the
sender half the link as its share. Each figure is from one run of 20 s at `d460467`, after 12 s of warm-up. Every voice datagram
was delivered.

| sender | flood | upward goodput (% of its share) | voice delay added (ms) |
| --- | --- | --- | --- |
| kernel Cubic with ECN | no | 89.3 | 3.7 |
| kernel Cubic with ECN | yes | 89.2 | 3.9 |
| kernel Cubic without ECN | no | 89.3 | 3.9 |
| kernel Cubic without ECN | yes | 89.4 | 3.9 |
| aioquic (Reno, without ECN) | no | 87.3 | 4.2 |
| aioquic (Reno, without ECN) | yes | 88.1 | 3.6 |

Headers leave 90% of the link for TCP's payload, and 88% for aioquic's. On an unused path, routed TCP takes about 9 s to reach
20 Mbit/s.

## Simulator

### Fault scenarios

Every figure below is **simulated**, with the code of commit `3d2e169`. Each file passes all its checks with `--store etcd`, on its
own seed and on seeds 2 and 3. The table has the longest stall in ms, as a range over the three.

| scenario | traffic | limit | result |
| --- | --- | --- | --- |
| `hub-faults` | payments and voice on fiber | 300 | 171 to 191 |
| | payments and voice on LTE | 700 | 284 to 326 |
| | any flow on any link | 3,000 | 1,575 to 2,107 |
| `failover-storm` | payments and voice | 300 | 172 to 202 |
| | any flow | 3,000 | 377 to 383 |
| `connector-faults` | payments after the faults | 300 | 16 |
| `rough-network` | any flow in the last 10 s | 3,000 | 329 to 425 |

### Fleet scenarios

Both files run unchanged, with all 4,200 shops. Every invariant and every check holds. The cost is that on a busy KVM guest
with 32 AMD EPYC cores, in a release build for `herding-fleet` and without link-time optimization for `fleet`. Huge pages save
about a tenth of it:

```sh
MIMALLOC_ALLOW_THP=2 nestgate lab sim scenarios/fleet.toml --threads 12
```

| `fleet`, seed 111 | limit | result |
| --- | --- | --- |
| payload | 40 Gbit/s | 40.25 Gbit/s |
| added voice round trip at p99, worst shop | 30 ms | 12.6 ms |
| voice delivered, worst shop | 99% | 99.85% |
| longest stall of payments and voice on fiber | 300 ms | 178 ms |
| longest stall of any flow | 3 s | 1.52 s |
| flow resets; failed payments | 0; 0 | 0; 0 |
| policy acknowledged by every shop | 2 s | 584 ms |
| cost of the 180 s | | 25,900 CPU-s, 22 GB; 48 minutes on 12 threads |

| `herding-fleet` | limit | seed 104 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- |
| added voice round trip at p99, worst shop | 30 ms | 8.3 | 8.9 | 8.2 |
| the same, pooled while the upstream is cut | 20 ms | 8.6 | 8.4 | 8.4 |
| voice delivered, worst shop, whole run | 99% | 99.79 | 99.79 | 99.76 |
| most reversals of a call per event | 2 | 1 | 1 | 1 |
| swing of the cut upstream; of the other | 15%; 20% | 4.1; 5.7 | 4.2; 5.3 | 3.7; 5.5 |
| goodput | 85% | 90.3 | 90.4 | 90.3 |
| flow resets; failed payments | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| cost of the 78 s, with 9 GB | | 5,870 CPU-s | 5,870 | 5,870 |

### Fuzzer

At commit `3d2e169`, the seeds 0 to 22,500 all pass. A seed costs 0.3 CPU-s in a release build.

The least margin is in a failover on satellite links with a buffer of two packets, where each loss adds a round trip.
The scenario of seed 61 stalls payments for 2.3 s at the median of 30 other seeds, and for 3.02 s on one of them.

## Operations

A `metered` standby carried 0.38 MB in a simulated day, or 12 MB a month.

A rolling restart of three hubs under load stalled no flow for more than 25 ms on fiber, and reset none
(`nestgate lab run scenarios/field/rolling-restart.toml`, namespaces on one machine).
