# AF_XDP at the hub

## Problem

UDP system calls take 46% of a hub's time (`batching.md`). GSO and GRO cannot help with voice, feedback, or packets
that a slow uplink delivers singly.

## Options

| option | verdict |
| --- | --- |
| io_uring | Not built. It saves system call entries, which `recvmmsg` and `sendmmsg` already share, and runs the same UDP code per message. |
| An `AF_PACKET` ring | Not built. It adds a copy to the kernel's stack and skips none of it. |
| AF_XDP for everything | Not built. At about 2 us a packet it loses to one GSO send from four packets up. |
| AF_XDP for single packets, beside the UDP socket | Built, in copy mode with generic XDP. Native XDP on a veth interface turns off its peer's GSO. |

## Results

Namespaces on one quiet machine with 32 virtual cores; the range of three alternating runs.

| load | UDP socket | with AF_XDP |
| --- | --- | --- |
| 1,000 calls: packets/s per hub core | 112,000 to 122,000 | 150,000 to 165,000 |
| 1,000 calls: voice p99, ms | 3.4 to 8.0 | 3.3 to 3.9 |
| a fifth of `hub-share`: Gbit/s per hub core | 1.17 to 1.27 | 1.17 to 1.41 |
| two fifths, machine saturated: Gbit/s per hub core | 1.50 to 1.60 | 1.54 to 1.58 |
| two fifths, machine saturated: payload, Gbit/s | 1.26 to 1.27 | 1.09 to 1.10 |

The figures flatter AF_XDP: its receive copy runs in the sender's softirq, here the emulator's, and is not the hub's
CPU time. Generic XDP also copies each GSO batch that it then passes on. That probably explains the lower payload on the
saturated machine, but was not profiled.

## On the fleet's traffic, with the shops in the lab's threads

One run each, at a cycle of 1 ms.

| load | UDP socket | with AF_XDP |
| --- | --- | --- |
| 40% of `hub-share`, idle machine: hub cores | 0.64, 0.64 | 0.52 |
| the same: connector cores | 1.30, 1.35 | 1.37 |
| the same: the hub's peak memory, MB | 25, 26 | 42 |
| 10% of `hub-share`, busy machine: hub cores | 0.30, 0.34 | 0.27, 0.30 |
| the same: `perf` samples in the emulator's softirq | 973, 1,041 | 949, 930 |

The earlier suspicion was wrong: the softirq does no more work, because the copy replaces the IP and UDP receive code. The hub
really saves 11 to 19%. That is 3 to 5% of hub plus connectors, which is the difference between two equal runs, and the hub would
still need over one core for `hub-share`.

## Choice

Deleted; `0033f83` is the last commit that has it. It could not become the default. It bypasses the host's firewall and routing
table, turns off GRO for the whole interface, and needs `CAP_BPF` and `CAP_NET_ADMIN` in the one process that faces the internet.
As an option, 4% did not pay for 613 lines, 14 `unsafe` sites and hand-assembled BPF. Zero-copy mode on a real network card would
save more, and none was available.
