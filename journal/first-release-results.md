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

## Performance

Every figure on this page is from network namespaces on one otherwise idle Linux 6.18 guest with 32 virtual cores of a shared AMD
EPYC host, at an MTU of 1,500. The lab checks every payload byte. Fleet has the figures from several machines.

```sh
scripts/compare-builds --cases hub-share-40 single-flow    # or any other cases of the tables
```

`benchmarks/compare_builds.py` has each case's scenario and options. The commit is `3d2e169`, or `d460467` for cases marked †.
The baseline ran alternately with it.

Three values are three runs in order, and a range covers all three. Voice delay is the worst shop's p99 of added round-trip time.
A run is void if the lab itself was over 2 ms late at p99, for example because the host withheld CPU time. Its values are in parentheses.

### The fleet's traffic mix

`scenarios/hub-share.toml` (350 shops, 3.35 Gbit/s on one hub core) **fails**. One hub worker passes with 40% of the shops, and in
one run of three with 55%. Three workers do not carry the whole load either. Shops, generators and the emulator share the machine
with the gateways.

| case | offered, Gbit/s | carried | voice, ms | Gbit/s per hub core | the baseline's | peak MB: hub, connector, shop |
| --- | --- | --- | --- | --- | --- | --- |
| `hub-share-fifth` | 0.67 | all | 14, 14, 13 | 1.04, 1.07, 1.08 | 0.76, 0.79, 0.76 | 18, 43, 20 |
| `hub-share-40` | 1.34 | all | 19, 17, 15 | 1.57, 1.64, 1.76 | 0.93, (1.01), 1.11 | 24, 89, 30 |
| `hub-share-55` | 1.85 | 1.45, 1.78, 1.85 | 120, 66, 27 | 1.51, 1.81, 1.97 | 0.95, (0.86), 1.04 | 27, 123, 27 |
| `hub-share` † | 3.35 | 1.15, 1.13, (1.29) | 197, 183, (171) | 1.20, 1.17, (1.36) | | 44, 248, 41 |
| `hub-share-3-workers` † | 3.35 | (2.91), (2.26), (3.1) | (106), (154), (119) | (1.39), (1.22), (1.45) | | 58, 248, 39 |

- An overloaded worker carries less than its maximum. The baseline is overloaded at 40% already, and carries 0.8 to 1.05 Gbit/s.
- Overloaded runs break invariant 2, because connections still have undelivered bytes when the 10 s drain ends: 3 in the first run at
  55%, 1,937 to 2,098 in `hub-share`, and 22 to 517 with three workers. With a drain of 60 s, one run with three workers delivered
  everything. Every other run of nestgate on this page holds all invariants.
- The hub is within its 256 MB. A shop **misses** its 16 MB: it has 14 MB with calls alone, and 19 to 30 MB with 20 cameras.
  The baseline has 18 to 20 MB in `hub-share-fifth`, as nestgate does.

#### Peers

Each peer takes the gateways' role in `hub-share-fifth`, in turn with nestgate, and has one server where nestgate has a hub and
a connector. The kernel's forwarding in front of that server is not counted. The host was noisy and most runs were void, but each
server's cost varied little.

| case and server | carried, Gbit/s | Gbit/s per core | voice, ms |
| --- | --- | --- | --- |
| `hub-share-fifth`: the hub | 0.66 to 0.68 | (1.03), (0.97), (1.02) | (25), (75), (29) |
| `hub-share-fifth`: hub plus connectors | the same | (0.32), (0.31), (0.33) | the same |
| `wireguard-go-2-threads` | 0.67 | 0.35, (0.35), (0.35) | 171, (166), (169) |
| `wireguard-go` | 0.67 | 0.13, (0.14), (0.14) | 166, (342), (134) |
| `wireguard`: gotatun 0.10.2 | 0.63 to 0.67 | 0.29, (0.25), (0.29) | 134, (296), (137) |
| `mptcp`: shadowsocks-rust 1.25.0, one run | (0.34) | (0.47) | (3,183) |

The hub alone carries about 3 times as much per core as the best peer that carries the load. Hub and connectors together carry
about 10% **less** than that peer, and miss the target of twice its rate. MPTCP may be cheaper than either, but with this many shops
the lab is about a second late under it, and it carries half of the load.

The script installs the peers in `target/peers`. wireguard-go is Debian unstable's (0.0.20260522-1), because Debian 12's has no offloads.

### Single limits

| case | result | voice, ms |
| --- | --- | --- |
| `single-flow` | 3.8, 3.8, 3.9 Gbit/s; the target of 5 is **missed**. Peak MB: hub 17, connector 28, shop 66 | 6.6, 7.0, 7.4 |
| the baseline's | 2.3, 2.1, 2.6 Gbit/s. Peak MB: hub 15, connector 45, shop 73 | 20, 19, 17 |
| `hub-workers-1` † | 3.2, 3.7, 2.9 Gbit/s | 24, 23, 32 |
| `hub-workers-4` † | (10.2), (11.3), (9.4) Gbit/s: 3.2 times one worker at the median | (21), (24), (33) |
| `connector-workers-1` † | 1.6, 2.0, 1.5 Gbit/s | 5.2, 5.3, 9.5 |
| `connector-workers-4` † | 7.4, 7.7, 7.1 Gbit/s: 4.6 times one worker at the median | 17, 18, 20 |
| `voice-only` † | 115,000, 115,000, 116,000 packets/s per hub core | 8.5, 3.0, 14 |
| `voice-only-xdp` † | 131,000, 129,000, (74,000) packets/s per hub core | 2.8, 2.5, (33) |
| `first-request` † | a request on a new connection takes one round trip plus 1.7 to 2.3 ms at p99 | 1.3 to 2.0 |
| `short-connections` †, one run | 10,000 connections/s for 100 s on four connector workers; none fails; 5.6 ms added at p99. Peak MB: connector 25, shop 15 | 3.7 |

The lab runs gateways at real-time priority, and this kernel suspends a real-time thread that saturates its core for 50 ms each
second. The first six rows therefore run at normal priority. The overloaded rows of the fleet's mix do not, so the suspension adds
to their voice delay. A saturated hub worker can exceed 30 ms at either priority, so size for less than saturation.

### Sizing

A worker is one thread and needs one core. Shops are spread over workers by a hash, so one shop never gets more than one core.
These loads, from `hub-share-fifth` and `voice-only`, take about 60 to 70% of a core on the machine above:

| role | per worker, in the fleet's mix | calls alone |
| --- | --- | --- |
| hub | 70 shops and 0.67 Gbit/s | 1,000 |
| connector | 35 shops and 0.33 Gbit/s | 250 |

The hub still passes with twice those shops, on 76 to 85% of its core. Add the workers that take over when a site fails.
By arithmetic, not by measurement, 4,200 shops and 40 Gbit/s need 60 hub
workers and 120 connector workers. Twelve hubs that must survive the loss of four need eight workers each.

Above about 400 new connections a second to one server, a connector's host runs out of source ports and connections fail. Set
`net.ipv4.tcp_tw_reuse=1` there.

### AF_XDP

With `xdp_interface`, a hub receives and sends single IPv4 packets through an `AF_XDP` socket. Batches and IPv6 stay on the UDP
socket. It gains 12 to 14% for voice in the valid runs above, and little for the fleet's mix.

- These packets bypass the firewall and the routing table. Each leaves toward the router from which its destination's last authentic packet came,
  if that was within 2 s. The destination address and VLAN tags are not checked, so name an untagged interface that forwards nothing.
- Worker `i` serves the interface's queue `i`. Steer port `listen + i` there, or its packets take the UDP socket.
- The hub needs `CAP_BPF`, `CAP_NET_ADMIN`, `CAP_NET_RAW` and 17 MiB of locked memory per worker. The packaged systemd unit does not allow
  that, nor the `bpf` system call or the `AF_XDP` address family.
- It uses generic XDP in copy mode, which turns off GRO for the whole interface. It has run only on veth interfaces with one worker.

## Link sweeps

How voice delay and goodput depend on the link. Every figure is **simulated** (`nestgate lab sim`, one seed, commit
`3d2e169`), so it does not depend on the hardware. Real processes add scheduling delay.

On a link of 1 to 1,000 Mbit/s without jitter or loss, a call beside a greedy transfer stays within 30 ms while the link is over 98% full.
From 20 Mbit/s it stays within 3 ms. The limits:

| link | effect | cause |
| --- | --- | --- |
| 0.5 Mbit/s, or 1 Mbit/s with 6 ms of jitter | p99 of 31 to 35 ms | One full-size packet takes 24 ms at 0.5 Mbit/s, and 12 ms at 1 Mbit/s. |
| RTT of 200 ms or more, and no faster uplink | voice is refused | The gateways cannot prove that a datagram is under 150 ms old. |
| jitter of 20 ms or more, or 10 ms at 100 Mbit/s | 40 to 93% load; 3 to 4% with 30 ms | The jitter looks like a queue, and more so at a higher rate. With 20 ms, the call alone has 37 ms. See jitter. |
| a buffer of two packets or less | up to 5% of voice is lost, or goodput falls to 61% | A voice packet that follows a full-size one may not fit. |
| random loss | voice loses the same fraction; goodput is 75% at 10% loss | Real-time datagrams are not retransmitted. |
| the stationary LTE trace | 61% load at 28 ms over 120 s; 32 to 38 ms over the first 60 s alone (six seeds) | Its capacity changes within one round trip. |
| LTE with gaps of a second | p99 of 43 to 73 ms | The call alone has 27 to 67 ms. See recorded links. |

### Method

```sh
cargo build --release
python3 benchmarks/sweep_links.py              # link parameters; about 2 CPU minutes
python3 benchmarks/sweep_links.py --seed 2     # with other random combinations
python3 benchmarks/sweep_links.py --traces FILE...
```

The script leaves each case's scenario file in `reports/sweeps`. A case is one shop with one uplink, one call (172 bytes
every 20 ms, both ways) and one greedy upload. The link has 20 Mbit/s, a 60 ms RTT, a 200 ms buffer, no jitter and no loss,
except for the parameter in the first column, which applies in both directions. A run measures 30 s after 8 s of warm-up.
Runs from 100 Mbit/s are shorter, and long RTTs get a longer warm-up.

| column | meaning |
| --- | --- |
| voice p99 | round-trip delay above the base RTT, jitter and serialization included |
| delivered | voice datagrams delivered / offered |
| load | IP bytes / link capacity |
| goodput | payload / link capacity; headers limit it to about 94% |
| call alone | voice p99 and delivery without the transfer: what the link itself costs |

A **bold** row is a miss: voice is refused or over 30 ms, delivery is over a point below that of the call alone, or
goodput is under 78%.

### Rate

| Mbit/s at 20 ms | voice p99 (ms) | delivered (%) | load (%) | goodput (%) | call alone (ms / %) |
| --- | ---: | ---: | ---: | ---: | ---: |
| **0.5** | 34.5 | 100.0 | 76.1 | 60.3 | 9.6 / 100.0 |
| 1 | 22.2 | 100.0 | 99.0 | 86.6 | 5.2 / 100.0 |
| 2 | 13.1 | 100.0 | 99.3 | 89.3 | 2.4 / 100.0 |
| 5 | 6.1 | 100.0 | 99.6 | 91.4 | 1.0 / 100.0 |
| 20 | 2.1 | 100.0 | 99.5 | 92.6 | 0.2 / 100.0 |
| 100 | 1.5 | 100.0 | 99.6 | 93.3 | 0.0 / 100.0 |
| 300 | 1.5 | 100.0 | 99.6 | 93.5 | 0.0 / 100.0 |
| 1000 | 1.4 | 100.0 | 99.6 | 93.6 | 0.0 / 100.0 |

| Mbit/s at 60 ms | voice p99 (ms) | delivered (%) | load (%) | goodput (%) | call alone (ms / %) |
| --- | ---: | ---: | ---: | ---: | ---: |
| **0.5** | 33.6 | 100.0 | 76.8 | 61.0 | 9.6 / 100.0 |
| 1 | 20.2 | 100.0 | 98.6 | 86.3 | 4.8 / 100.0 |
| 2 | 12.2 | 100.0 | 98.9 | 88.9 | 2.4 / 100.0 |
| 5 | 5.7 | 100.0 | 99.4 | 91.4 | 1.0 / 100.0 |
| 20 | 2.0 | 100.0 | 99.5 | 92.5 | 0.2 / 100.0 |
| 100 | 1.5 | 100.0 | 99.5 | 93.2 | 0.0 / 100.0 |

### Round-trip time

| RTT (ms) | voice p99 (ms) | delivered (%) | load (%) | goodput (%) | call alone (ms / %) |
| --- | ---: | ---: | ---: | ---: | ---: |
| 5 | 2.1 | 100.0 | 99.5 | 92.6 | 0.2 / 100.0 |
| 10 | 2.2 | 100.0 | 99.5 | 92.6 | 0.2 / 100.0 |
| 40 | 2.0 | 100.0 | 99.5 | 92.5 | 0.2 / 100.0 |
| 120 | 1.9 | 100.0 | 99.5 | 92.4 | 0.2 / 100.0 |
| **200** | none | 0.0 | 99.7 | 93.4 | none / 0.0 |
| **400** | none | 0.0 | 99.7 | 93.4 | none / 0.0 |
| **600** | none | 0.0 | 99.6 | 93.4 | none / 0.0 |

### Buffer

| buffer (ms) | voice p99 (ms) | delivered (%) | load (%) | goodput (%) | call alone (ms / %) |
| --- | ---: | ---: | ---: | ---: | ---: |
| 1 | 1.4 | 100.0 | 99.3 | 89.9 | 0.2 / 100.0 |
| 2 | 1.9 | 100.0 | 99.6 | 92.6 | 0.2 / 100.0 |
| 5 | 2.0 | 100.0 | 99.6 | 92.6 | 0.2 / 100.0 |
| 10 | 2.0 | 100.0 | 99.6 | 92.6 | 0.2 / 100.0 |
| 50 | 2.0 | 100.0 | 99.5 | 92.5 | 0.2 / 100.0 |
| 2000 | 2.0 | 100.0 | 99.5 | 92.5 | 0.2 / 100.0 |

### Jitter

| jitter (ms) | voice p99 (ms) | delivered (%) | load (%) | goodput (%) | call alone (ms / %) |
| --- | ---: | ---: | ---: | ---: | ---: |
| 1 | 3.5 | 100.0 | 99.5 | 92.5 | 2.1 / 100.0 |
| 2 | 7.1 | 100.0 | 99.8 | 92.8 | 3.9 / 100.0 |
| 5 | 14.8 | 100.0 | 99.6 | 92.7 | 9.5 / 100.0 |
| 10 | 23.9 | 100.0 | 99.6 | 92.6 | 18.8 / 100.0 |
| **20** | 38.1 | 100.0 | 47.6 | 44.0 | 37.1 / 100.0 |

Heavy jitter gives results that vary with the seed. These are the means and ranges of `nestgate lab sim FILE --seed N` for
seeds 1 to 6, on a case's file with `rate_mbit` and `jitter_ms` edited:

| Mbit/s, jitter (ms) | voice p99 (ms) | load (%) |
| --- | ---: | ---: |
| 5, 10 | 31.5 (29.5 to 34.7) | 99.6 |
| 20, 20 | 38.7 (38.0 to 40.3) | 60 (40 to 93) |
| 20, 30 | 56.2 | 3.5 (3.1 to 4.0) |
| 100, 10 | 19.2 | 59 (50 to 74) |

### Random loss

| loss (%) | voice p99 (ms) | delivered (%) | load (%) | goodput (%) | call alone (ms / %) |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0.1 | 2.2 | 99.8 | 99.6 | 92.6 | 0.2 / 99.9 |
| 0.5 | 2.7 | 99.5 | 99.5 | 92.1 | 0.2 / 99.7 |
| 1 | 2.7 | 98.8 | 99.3 | 91.5 | 0.2 / 99.2 |
| 2 | 3.1 | 98.1 | 99.0 | 90.0 | 0.2 / 98.1 |
| 5 | 11.7 | 95.5 | 91.9 | 80.9 | 0.2 / 94.8 |
| **10** | 7.9 | 89.6 | 90.4 | 75.0 | 0.2 / 90.2 |

Over seeds 1 to 6, goodput is 80 to 86% at 5% loss, and 75 to 80% at 10%.

### Random combinations

Seeds 1 to 6 draw 180 cases from 1 to 50 Mbit/s, an RTT of 5 to 120 ms, a buffer of 5 to 1,000 ms, up to 6 ms of jitter, up
to 0.8% loss, and an upload or a download. 161 have no miss. These are the other 19:

| Mbit/s, RTT, buffer, jitter, loss, direction | voice p99 (ms) | delivered (%) | load (%) | goodput (%) | call alone (ms / %) |
| --- | ---: | ---: | ---: | ---: | ---: |
| 1, 5, 5, 1, 0, down | 18.1 | 99.2 | 77.7 | 65.9 | 6.6 / 100.0 |
| 1, 5, 300, 6, 0.3, up | 34.9 | 99.6 | 96.9 | 84.2 | 15.9 / 99.6 |
| 1, 10, 10, 0, 0.1, down | 17.2 | 98.5 | 82.5 | 70.9 | 4.8 / 99.9 |
| 1, 10, 300, 6, 0.1, down | 34.6 | 99.9 | 97.5 | 85.1 | 15.7 / 99.9 |
| 1, 20, 5, 0.5, 0, up | 17.4 | 98.1 | 86.7 | 75.2 | 5.7 / 100.0 |
| 1, 20, 5, 3, 0, down | 21.2 | 99.6 | 71.3 | 61.0 | 10.3 / 100.0 |
| 1, 60, 10, 1, 0.3, up | 18.2 | 97.5 | 90.3 | 80.2 | 6.6 / 99.7 |
| 1, 90, 5, 0.5, 0.8, up | 17.6 | 98.8 | 83.9 | 72.1 | 5.7 / 99.5 |
| 1, 90, 10, 6, 0, up | 26.3 | 99.7 | 84.0 | 72.6 | 15.8 / 100.0 |
| 1, 120, 10, 6, 0.8, up | 26.0 | 99.1 | 78.4 | 66.4 | 15.7 / 99.5 |
| 1, 120, 100, 6, 0.1, up | 31.4 | 98.5 | 98.8 | 86.2 | 15.9 / 99.9 |
| 2, 5, 5, 0, 0.1, down | 8.5 | 97.0 | 88.0 | 77.9 | 2.4 / 99.9 |
| 2, 5, 5, 3, 0, down | 12.7 | 98.8 | 80.2 | 71.6 | 7.9 / 100.0 |
| 2, 5, 5, 3, 0.8, down | 12.8 | 98.0 | 84.7 | 73.7 | 7.9 / 99.4 |
| 2, 20, 5, 3, 0, up | 13.0 | 96.0 | 93.4 | 84.8 | 8.0 / 100.0 |
| 2, 60, 5, 3, 0.1, up | 12.9 | 96.0 | 95.3 | 86.5 | 7.9 / 99.9 |
| 5, 5, 5, 1, 0.1, up | 6.9 | 97.2 | 99.3 | 91.0 | 2.8 / 99.9 |
| 5, 20, 5, 3, 0.3, up | 10.7 | 96.1 | 99.9 | 92.3 | 6.5 / 99.8 |
| 5, 20, 5, 6, 0, down | 15.6 | 95.1 | 99.9 | 91.5 | 12.0 / 100.0 |

### Recorded links

The upward capacity follows a trace, for at most its first 120 s, with an 800 ms buffer and a 60 ms RTT. The downward
direction is steady. The upload is paced at a percentage of the trace's mean rate, or is greedy. Each cell is the voice
p99 in ms / delivery in percent, at the link load reached. The p99 counts delivered datagrams only.

| trace | mean Mbit/s | call alone | 10% | 25% | 40% | 60% | greedy |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `home3.trace` | 16.0 | 8 / 100.0 | 13 / 100.0 at 11% | 18 / 100.0 at 27% | 23 / 99.9 at 42% | 28 / 99.9 at 61% | 28 / 99.9 at 61% |
| `starlink.trace` | 48.7 | 10 / 99.9 | 11 / 99.8 at 11% | 11 / 99.7 at 27% | 15 / 99.5 at 43% | 24 / 99.4 at 65% | 29 / 99.2 at 85% |
| `TMobile-LTE-short.up` | 13.3 | 27 / 99.3 | 43 / 99.2 at 12% | 51 / 99.1 at 30% | 59 / 99.1 at 45% | 60 / 99.1 at 46% | 58 / 99.1 at 46% |
| `TMobile-LTE-short.down` | 16.7 | 67 / 96.1 | 69 / 95.6 at 11% | 70 / 95.4 at 20% | 73 / 95.3 at 22% | 71 / 95.3 at 24% | 72 / 95.2 at 24% |
| `Verizon-LTE-short.up` | 5.9 | 40 / 97.7 | 55 / 97.2 at 13% | 60 / 96.9 at 30% | 64 / 96.8 at 47% | 64 / 96.7 at 53% | 64 / 96.8 at 56% |
| `Verizon-LTE-short.down` | 5.0 | 61 / 98.3 | 61 / 97.6 at 14% | 66 / 97.4 at 30% | 70 / 97.3 at 42% | 71 / 97.3 at 42% | 71 / 97.3 at 42% |

On `home3` and `starlink`, the controller gives up load to keep the call near 30 ms. The other four have gaps of up
to 1.7 s, and the call misses 30 ms at every load tried. Such a shop needs a second uplink for voice.

The traces are not in this repository.

| trace | source | collected by |
| --- | --- | --- |
| `home3` | `trace-3093662-home3` in github.com/Soheil-ab/Cellular-Traces-NYC | Abbasloo, Yen and Chao, "Classic Meets Modern", SIGCOMM 2020 |
| `starlink` | `bw_example.txt` in github.com/SpaceNetLab/LeoCC | Lai, Li and colleagues, "LeoCC", SIGCOMM 2025 |
| T-Mobile, Verizon | `traces/` in github.com/ravinet/mahimahi | the mahimahi authors |

## The independent check

A release build of `3d2e169`, in namespaces on one machine with 32 virtual AMD EPYC cores, with `NESTGATE_TEST_TIMING`.
Each ran once. The soak had eight cores while other work loaded the machine. Stalls count from the end of a fault of the
flow's own shop, of a connector or of all hubs, and otherwise in full.

| | Limit | Soak of 30 minutes | Each fault once, idle machine |
| --- | --- | --- | --- |
| violations | 0 | 0 | 0 |
| faults; confirmed pushes | | 449; 1,389 | 19; 64 |
| connections; bytes compared | | 18,444; 4.8 GB | 1,085; 0.29 GB |
| datagrams delivered; refusals | | 459,274; 128,259 | 24,295; 5,009 |
| oldest datagram | 150 ms | 135 ms | 134 ms |
| slowest refusal | 2 s | 1.35 s | 0.98 s |
| longest stall of a call; of any flow | 3 s | 1.15 s; 2.29 s | 0.27 s; 2.29 s |
| delay added to voice at p99, by shop, at 97% load or more | 30 ms | 15.7, 15.4, 26.2 ms | 11.4, 11.3, 15.1 ms |

| Never killed in the soak | Median anonymous memory by third | Descriptors before and after |
| --- | --- | --- |
| shop | 29.1, 29.5, 29.5 MB | 24, 24 |
| hub | 7.0, 8.0, 8.0 MB | 12, 12 |
| connector | 58.7, 58.5, 58.6 MB | 24, 24 |

## Faults on real hosts

These deployments used the Debian package, the real network and no emulator.

**Three machines**, set up as in [deployment.md](../docs/deployment.md), with 2 cores each and an MTU of 1,500. The hosts had no
systemd, so the units' commands ran directly, with the units' user and capabilities.

| measurement | result |
| --- | --- |
| one iperf3 flow from the LAN | 898 Mbit/s |
| longest stall of a payment connection beside 100 Mbit/s of bulk, after `kill -9` of the active hub | 161 ms |
| the same, after a power loss on the host of the active hub | 123 ms |

**Seven machines:** three with a hub and an etcd member, two connectors, and two with three shops each
behind one NAT and one link of 60 Mbit/s and 20 ms. The clients and checks were those of
`tests/promises`, with two operators pushing policies every 1.5 s. In 190 s the hubs suffered four
partitions (isolation, one direction only, an etcd minority, from the connectors), a pause, and four power
losses (one of all three hubs, one with a lost disk). The wall clocks of a hub, a connector and three
shops stepped by -2, -1 and +3 hours.

| promise | result |
| --- | --- |
| reliable bytes | 4.7 GB on 3,650 connections, with no wrong, lost or repeated byte, and no reset |
| datagrams | 116,307 delivered in order, the oldest after 81 ms; every other one refused within 1 s |
| policy | 256 of 258 pushes confirmed, and 2 refused while etcd was down; no version went down |
| longest stall of any flow, counted from the restart where all hubs were down | 0.93 s |
