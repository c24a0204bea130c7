# Routed packets: offloads, batches and taps

## Problem

Routed TCP reached a quarter of wireguard-go's rate, and HTTP/3 half. Each packet took one system call, one flow lookup, one QUIC
packet and one turn of its session, and the write to the TUN device was 46% of a shop's samples. One `routed_tcp_ports` entry turned
a connector's offload off, because the routed path could not take a packet above the MTU. SYNs shared the device's only queue with
bulk ([the bug](bug-routed-flood-delays-payments.md)).

## A GSO packet stays whole

| option | verdict |
| --- | --- |
| `tun-rs`, whose `gso_split` and `handle_gro` are a port of wireguard-go's | Read, not used. It splits only into single packets, and the queue must split off any number of segments. It belongs to a device crate, and the queue is sans-I/O. `etherparse` parses and sums |
| Split after the read and join before the write, as wireguard-go does | Kept for slow and lossy paths, and for release 0.2.1. Each segment pays two checksums and a QUIC packet |
| Large packets whose segments wait for the pacer, as those of streams do | Not built. A half-sent packet would have to survive policy changes and handovers, and would hold back sparse flows |
| **A batch of at most the pacer's present burst** | Chosen. It leaves at once, so it delays voice exactly as its segments would. A slow link has bursts under four segments, and keeps single packets, their fairness and their marks |

A batch of `k` segments is lost whole, so `k p <= 1%` limits it, as it does [large packets](large-packets.md). A path's loss covers
only its uplink, so batches also get receipts, and a lost one halves the next. CoDel drops one segment of a GSO packet.

Only a known flow that this worker owns takes a GSO packet. Any other is split, and its segments take the old path, which holds,
passes and refuses them. So lookups, held packets and older members of a pool never see one.

The join verifies the checksums of single segments, because the kernel then computes new ones. A test that flips every bit found
that `etherparse` accepts an IPv6 payload length of 0, which the join would have repaired.

Release 0.2.1 would read a GSO packet of UDP as one datagram. A worker therefore turns the offloads off and empties the device
before it hands over.

## Queues

| option | verdict |
| --- | --- |
| A multi-queue device | An inherited device cannot gain the flag. Steering needs `CAP_BPF`, or `skbedit`, which not all kernels have |
| A second device | It needs routes, rules, their restoration, and a handover in both directions |
| Reading ahead into the queues of the classes | Tried earlier. It fails when the worker cannot keep up with the reads |
| **Packet sockets on the device** | Chosen. They get a copy before the device's queue, and leave no state in the kernel |

The worker must skip exactly the originals that a tap has copied, so one list of terms gives both the BPF program and the worker's
test. After a change of the filter it skips nothing until the device has been empty: TCP tolerates duplicates, and a lost SYN costs
a second. UDP does not tolerate them, so it has no tap.

A first version read the device in the first iteration after an upgrade, before the inherited policy was in force, and refused 16
of 2,654 connections (`review-7`).

## HTTP/3 is limited by its client's socket

With offloads, ngtcp2 stayed at 470 to 590 Mbit/s, and no core was over 45% busy. I expected the controller's ramp, or reordering.
The rate was flat after 0.4 s and the gateways dropped nothing, but the client's `UdpRcvbufErrors` rose by 1,000 to 1,600 in 400 MB.
Each hop joins what has arrived during its sleep, two batches overflow a default socket, and Cubic keeps its window near that size.
The rate is then that window over the RTT.

One run each, in namespaces on a busy machine, in Mbit/s. The last four rows ran at a quieter time:

| change | HTTP/3 | TCP |
| --- | --- | --- |
| none (release 0.2.1, three runs) | 582-657 | 515-598 |
| offloads and batches | 474 | 2,528 |
| and the shortest cycle after 48 kB of reads, on a newer main | 590 | 4,299 |
| and no sleep at the shop and the connector | 858 | 4,572 |
| and none at the hub | 679 | 5,366 |
| no sleep anywhere, again | 1,069 | |
| and batches of at most 16 kB | 1,079 | |
| or batches spaced at 1.1, 1.2 and 1.5 times the flow's average rate (16, 32 and 32 kB) | 1,158, 1,235, 1,216 | |
| or whole batches spaced at 1.2 times | 1,282 | |

Kept: no sleep at a worker with at most 16 shops while it moves GSO packets, and spacing at 1.5 times for a lone UDP flow. The hub
still sleeps. It cannot tell routed packets from streams, and its CPU time is what an operator pays for.

## Results, and what stands in the way

[The figures](../docs/benchmarks.md#routed-traffic) put a TCP download at 1.57 times wireguard-go, and an upload at 1.1 times.
**HTTP/3 misses its aim** of 90% of a bare link: it has 59%, and 0.83 times wireguard-go. At 20 ms it has 0.7 times, where a batch
is still a burst at the client. Spacing starts only at 500 Mbit/s; a lower floor was not tried.

- With 100 flows, the connector's core is full, its TUN queue overflows, and nftables and routing lead its profile. On veth, that core
  also runs the server's transmissions.
- Single UDP datagrams were not profiled. Both stacks are near 80,000 a second, so iperf3 may be the limit.
- The idle exchange was not shortened. It wakes six workers, where the peer's wakes four processes.
- A routed packet that a pool passes on is still split into segments.
- In one of three runs, a download directly after 32 unlimited UDP uploads had 0.3 Mbit/s for its 3 s. The others had 4.0 and 5.1 Gbit/s.
  A loop of both loads stalled 4 of 8 downloads of 2 s, and kept all 6 under 35 Mbit/s before this work. The connector's queue drops the
  packets. The likely cause, not confirmed, is the rate limit that an overload by uploads puts on downloads.

A first version never recovered from a length limit under four segments, because only batches raised it. Single packets now do.
