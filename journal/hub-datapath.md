# The hub's data path: each redesign by itself

This continues [datapath-cost.md](datapath-cost.md). The hub took 2.1 times the bare relay's CPU time in the lab.

## Method

The machine is a shared Intel Xeon guest with AVX-512 and Linux 7.3, without performance counters. Compilers ran on its other cores, and
equal runs differed by up to 10%. Two tools got around that. Both are in the history.

- "Add a load generator for one hub worker" drives one real hub worker from bare outer tunnels on the loopback interface, with the packet sizes and
  rates of `hub-share`. It shares the relay's conditions, and there the hub took 1.6 to 1.7 times the relay's time.
- "Try variants of the hub's data path behind run-time switches" changes the variant every 53 ms inside one run. Each figure is then the
  median of 41 to 46 paired intervals, with a standard error of 1 to 2%.

## What the profile showed

`memmove` had only 7%. Another 7% lay on stores and on loads from the stack in the functions that follow a copy. They wait for the store
buffer, so the copies' destinations were cold. `recvmmsg` had 22%, of which the copy was a third. The rest is work per message, on memory that
another core has just written.

## Redesigns

The change of the hub's CPU time. "Lab" is a fifth of `hub-share` in namespaces.

| letter | change | 250 shops | 200 shops | lab | verdict |
| --- | --- | --- | --- | --- | --- |
| | one key-index table and a cached leg (its own commit; four alternating runs) | 0% | | | reverted |
| i | a batch sorted by shop | 0% | -1% | | reverted: a shop has about one packet per cycle |
| k | frames encoded into their final buffer, which the socket takes | | -2% | | reverted |
| kl | the same, and decrypting into that buffer, for the leg of the shop's previous packet | | -6% | -4% | reverted: c and e gain as much without `unsafe` or a second queue |
| a | prefetching the state of a batch's shops | -1% | -1% | | kept; -4% together with b |
| b | AES-GCM from `ring` instead of `aws-lc-rs` | -2% | -2% | | kept |
| c | prefetching a queue's next bytes | -3% | -4% | | kept |
| e | paths take the most recently emptied queue | -3% | -3% | | kept |
| df | shops' packets and full batches leave between two reads | -7% | -5% | | kept |
| abcdef | these five | | -12% | -6% | |
| g | timers that expire in a turn wait for the next cycle | -2% | 0% | -2% | reverted |
| j | polling while loaded | +8%, a whole core | | | reverted |
| m | io_uring: multishot `recvmsg` with provided buffers | | 0% | | reverted |
| n | a `TPACKET_V3` receive ring for all traffic (three alternating runs) | | -12 to -17% | -20% | replaced, see below |
| np | the same with a send ring | | +19%, -6%, -13% | | reverted: no better than n |
| o | the leg encrypts everything again | | +5% | +2% | headers only stays |
| | huge pages for the heap (four alternating runs) | -3% | | | not kept; shops share the allocator's setting |
| | the runtime crate at `opt-level = "s"` (three alternating runs) | | +1% | | level 3 stays |

**Handshakes on a thread of their own.** 300 handshakes a second raised the worker from 0.56 to 0.73 cores, and with the thread to 0.58. That
moves the time and saves none. Standby keys keep a failover free of handshakes, so it was reverted.

Sealing 11 and 1,447 bytes with warm keys took 140 and 414 ns with `ring`, 154 and 449 with `aws-lc-rs`, 167 and 516 with `graviola`, and 386 and
1,236 with `aes-gcm`. The bare relay now uses `ring` too.

## The receive ring

`TPACKET` has the faults for which [AF_XDP](af-xdp.md) was deleted: it bypasses the firewall and NAT, and leaves a raw socket in the process that
faces the internet. A BPF filter on the UDP socket itself runs after both. It copies the datagram, which is still in that core's cache, to a BPF
ring buffer. The hub needs `CAP_BPF` only before it opens a socket, and uses `recvmmsg` without it.

Four alternating runs with 200 shops and 1.94 Gbit/s. The filter runs in the senders' softirq, so the generator's time shows whether work has moved.

| | hub cores | generator cores |
| --- | --- | --- |
| before | 0.675 (0.642 to 0.682) | 0.99 |
| abcdef | 0.620 (0.603 to 0.624) | 0.98 |
| and a ring for single datagrams | 0.559 (0.537 to 0.576) | 0.96 |
| **and a ring for GRO batches too** | 0.534 (0.510 to 0.566) | 0.93 |
| the bare relay, which has no ring, and still had `aws-lc-rs` | 0.395 (0.39 to 0.40) | |

With 350 shops and 3.39 Gbit/s, three alternating runs gave 0.71, 0.73 and 0.75 cores, and 0.61 each for the relay with `ring`: 1.2 times. Before, the worker
was full at 0.94 to 0.99. `sendmmsg` and cryptography are now about half of the hub.

In a fifth of `hub-share` in the lab, the hub fell only from 0.363 to 0.336 cores (medians of three alternating runs). Wake-ups weigh more at that load, and the ramp
turns a part of any gain into a shorter cycle.

The first ring left GRO batches in the socket, and marked their position with an empty record. A review found that this can reorder one sender's
packets, because the record is visible before the kernel queues the batch. Seven record sizes replaced it.

## At full size

An AMD EPYC guest with 32 cores and Linux 6.18, whose host withheld up to three cores. `hub-share` had one hub worker, and 7 or 20 s of traffic.
The ring was still `TPACKET`. Runs in parentheses were void.

| | payload, Gbit/s, of 3.35 offered |
| --- | --- |
| before | 1.24, (1.37), (1.45), (1.82) |
| abcdef | 1.80, (2.05), (0.86), (0.34) |
| abcdef and n | 3.01, 3.45, (1.93), (1.59) |

The run with 3.45 was catching up with a backlog, on 0.92 hub cores and with 50 ms of voice delay. None of the twelve lost a byte.

## Each batching rule by itself

The change of CPU time without the rule, switched every 0.5 or 0.7 s. With 70 shops it is the median of three runs on the Xeon. With 350 it is one void
run on the EPYC with three hub workers and six connector workers, and has a standard error of 2 to 6%.

| without | hub, 70 shops | connectors | hub, 350 shops | connectors | verdict |
| --- | --- | --- | --- | --- | --- |
| the cycle | +31% | +24% | +25% | +28% | kept |
| delayed reads of slow streams | +2% | +7% | 0% | +4% | kept |
| feedback only after 16 large packets | +2% | -1% | -1% | -4% | kept; it also saves downlink bytes |
| bursts of up to 4 ms | 0% | 0% | -9% | -4% | no CPU gain; the time is also the pacer's credit after a long cycle |
| ACKs that wait for another packet | 0% | 0% | -1% | -5% | no CPU gain here; it saves 4% of the hub's sends in `failover-storm` (simulated) |
| the [write deadline](write-deadline.md)'s timer | 0% | -1.5% | +1% | -3% | it guards a promise |

The limit of a cycle to 256 KB never ran, because nothing reported the bytes to it. It is deleted.

With 70 shops, a fixed cycle of 1.5 ms in hub and connectors took 1.18 cores instead of 1.31, and raised voice from 12.3 to 15.2 ms. At 3 ms it took 1.12 cores,
with 20.0 ms (medians of three runs). Voice ranks above CPU time, so the ramp stays.
