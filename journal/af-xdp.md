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

## Choice

The UDP socket stays the default. AF_XDP wins only for voice, and it bypasses the host's firewall and routing table.
Zero-copy mode on a real network card could change that, and none was available.
