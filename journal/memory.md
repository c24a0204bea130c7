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

## Huge pages refilled the released memory

The soak failed again with seed 90611, after hubs and connectors had been given [huge pages](capacity.md). A run of 12 minutes reproduced it.
Figures below are from release builds in namespaces, on a shared Xeon guest whose hypervisor often stole 10 to 50% of the time.

**It is no leak.** A connector ran the same soak with jemalloc's sampling profiler, which wrote 85 profiles. Its live heap was 6.2 MB in the first
six minutes, about 7.4 MB once it had ten more descriptors, and 5.5 MB after the flows had ended. The largest sites were the receive batch, 2.6 MB, and the
streams' send buffers, 1.4 MB.

`smaps` showed the cause. Each release splits huge pages. `khugepaged` then joins any 2 MiB that still has one resident page, and so fills the holes. mimalloc
has those on record as released, and never releases them again. The resident size thus follows the highest address ever used: the idle connector had 40 MB, 39 of them in huge pages.

| median MB by third, seed 90611, one run each | connector | hub | connector when idle |
| --- | --- | --- | --- |
| huge pages always | **28.1, 32.0, 38.2: fails** | 25.8, 27.2, 28.9 | 40.2 |
| **only with 32 MiB of heap and a quarter of a core** (`e006857`) | 8.1, 9.9, 11.5 | 7.1, 7.6, 7.7 | 10.8 |
| the same for 24 minutes | 9.5, 12.3, 12.9 | 6.9, 7.7, 7.9 | 11.8 |

A busy gateway with a large heap still keeps the filled holes, up to its peak. Collapsing only dense ranges with `MADV_COLLAPSE` would bound that too. It was not built, because each
collapse copies 2 MiB while the workers wait for them.

Huge pages were [later removed](bug-sparse-pages-keep-freed-memory.md).

### What an allocator's setting costs

Separate runs differed by more than the effect. So each run had two hubs and two connectors with one worker each and 140 shops of `hub-share`. One of each pair had huge
pages from the start, and the next run exchanged the two. Five of eight runs carried the whole load of 1.34 Gbit/s, and only those count.

| first; second gateway | connectors' cores | hubs' cores |
| --- | --- | --- |
| small pages; huge pages | 0.736; 0.577 | 0.411; 0.393 |
| the same | 0.763; 0.620 | 0.431; 0.424 |
| huge pages; small pages | 0.754; 0.642 | 0.432; 0.425 |
| the C library's allocator; huge pages | 0.733; 0.605 | 0.415; 0.398 |
| huge pages; the C library's allocator | 0.687; 0.606 | 0.407; 0.401 |

Small pages cost a connector 3%, and a hub 0.7%, which is within the 3% between two equal runs. The C library's allocator costs 3% and 1.4%. Huge pages took a hub's heap from 12 to 32 MB.
Hence the threshold: a full hub worker has 18 to 26 MB, and a connector with 70 shops over 32. Two full-size runs to compare the final rule with the old one were void.

### Workers no longer purge

mimalloc also purged on whichever thread allocated 4 s after a free. That had stalled the lab for 0.1 s. Its delay is now infinite, which leaves the forced purges of the
memory thread. In one run each with 19 shops and a pause, `strace` counted 50 calls of `MADV_DONTNEED` on a connector's worker before, and none after. A block of 32 MiB or more is still purged at its free.
The rows with small pages above had a delay of an hour.

### A hub's size

From `68382b9` it had grown from 42 to 97 MB in `hub-share`. Huge pages were about 20 MB of that, and the [second ring and the larger first one](priority.md) 25 MB. The rings stay: the
limiter lets bulk wait for up to 14 ms, and half the ring would hold 15 ms at 6 Gbit/s. Halving the urgent ring would save 4 MB.
