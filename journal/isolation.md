# Sharing flows and memory

## Problem

Every limit was first come, first served. One device filled a shop's 8,192 flows, one shop took all of a connector's descriptors,
and stalled readers filled their session's 64 MB, after which every flow of the shop had a window of 32 KiB.

## Shares

| Option | Why not |
| --- | --- |
| a fixed quota per device and shop | No number fits both a till and a NAT router with 5,000 flows, and a lone shop could not use an idle connector. |
| evict the heaviest owner's flows when the table is full | It resets working flows in ordinary overload. It remains as the last resort for memory. |
| **dynamic thresholds**: grow only while holding less than what is free | Chosen. It needs no count of owners, only two atomic totals across workers. |

An owner is an address *and a class*. The reported flood used RTP ports, so it was voice: a reserve for priority classes alone
would not have protected the payments of that same device.

Thresholds for shop and device must nest. With two independent ones, two greedy devices reach the shop's threshold, and a third
device of that shop gets nothing.

## Windows

Credit that the receiver grants per flow was rejected on paper: 5,000 idle flows would reserve 1.6 GB at 320 KiB each, and a smaller
first credit costs round trips on a satellite. Instead the sender sizes each window by recent deliveries, and a receiver that is
short of memory sends one limit per owner. The excess is then at most one round trip of data.

The receive buffer of the application's socket starts at the kernel's default, and grows with the window. A first version had 1 MiB in the
handshake and shrank it afterwards. The kernel then dropped segments within the advertised window, and in a soak test one sender stayed
in backoff for 4.8 s after the gateway had room again. The buffer now never shrinks. The figures below are from that first version.

400 downloads that nobody reads, and one that is read, from one device on 50 Mbit/s and 20 ms. Namespaces on two cores, one run of each,
measured 45 to 72 s after the downloads began:

| | before | after |
| --- | --- | --- |
| the read download alone | 46.8 Mbit/s | 47.6 Mbit/s |
| beside the others, three samples | 2.7, 2.7, 2.7 | 47.6, 47.7, 47.7 |
| connector: process, sockets | 96 MB, 419 MB | 164 MB, 50 MB |
| shop: process, sockets | 23 MB, 68 MB | 23 MB, 131 MB |

The shop holds more than before, because each stalled flow now keeps its initial window. The reported 1.4 GB did not appear at this link rate.
The changes were not measured one by one. Simulated goodput in `reference-shop` and `reordering` is 94 to 95% with the new windows.

## Left open

- The limit is soft when hundreds of shops each hold a little during an outage. Resetting their flows would break a promise.
- The buffers of UDP sockets, which exist only without `preserve_source`, are not counted. [Memory](memory.md) says why.
- A device with many source addresses counts as many owners. Only the reserve and its shop's share bound it.
