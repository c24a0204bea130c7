# Memory that a burst left behind

## Problem

Two checks of [the second release](second-release-checks.md) failed. With 400 stalled readers a shop sometimes held 322 MB, and in a soak
a connector grew from 10.7 to 18 MB. Figures are from development builds in namespaces, on four cores of a busy machine.

## Stalled readers

The shop's sockets always hold 133 MB, which is 400 initial windows. All of the variation was in the process.

| change, each added to the previous | the shop's process, MB | runs |
| --- | --- | --- |
| none | 70 to 128 | 6 |
| an empty receive buffer is freed; it had kept up to eight times its last input | 58 to 88 | 4 |
| freed pages go to the kernel every 2 s | 11 to 126 | 22 |
| **and every 200 ms after the resident size has jumped** | 9 to 14 | 28, 8 of them beside busy loops |

`MIMALLOC_PURGE_DELAY=0` gave 10 and 12 MB, which showed that the pages were free. It is no fix, since every reuse of a page would fault.
mimalloc purges only during later allocator calls, and a gateway whose flows all block makes none. A smaller initial window was
rejected on paper: the reader's kernel takes 125 kB first, which earns a window of 250 kB anyway.

## The soak

An allocator wrapper counted live bytes by size. They stayed near 7 MB for ten minutes, and then rose by 3 MB at once while the resident size rose by 5.6 MB:
a flood had opened 3,000 UDP flows. After those had ended, 19 MB remained. Nothing grew without bound, but each peak stayed:

- Hash tables and queues kept their largest capacity.
- The flow log built a vector of all flows every second, and sent that allocation to its thread.
- The allocator kept the freed pages.

| connector, MB (one run each) | before the floods | after three | once their flows have ended |
| --- | --- | --- | --- |
| only a periodic purge | 11.8 | 33.6 | 27.4 |
| with shrinking tables, and an iterator for the log | 10.9 | 25.4 | 13.7 |

The same soak then had medians of 9.4, 11.9 and 13.5 MB by third, which passes. An open UDP flow costs about 1.2 kB for its 120 s, so
a flood near the end of a soak still raises the last median.

## Packet queues in the limit

Queued datagrams and routed packets could take 32 MiB per session outside `memory_limit_mb`. Each queue is now an owner. Measuring them only
at maintenance let two queues take 1.7 MB of a 1 MB limit, so a queue above 70 kB is measured at each packet.

UDP sockets remain outside the limit. Workers read them without backpressure, so they fill only while a worker lacks CPU time, and
`net.ipv4.udp_mem` bounds them.
