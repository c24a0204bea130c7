# Huge pages for a busy gateway

Gateways had [given them up](bug-sparse-pages-keep-freed-memory.md), because the kernel refilled freed memory to form them. Figures are from
namespaces on one machine, an AMD EPYC guest with Linux 7.3, and one connector. The unit mc is a thousandth of a core for each shop.

## Problem

A connector with 150 shops touches about 100 MB, in pages that are cold at each visit. With mimalloc's huge pages everywhere
(`MIMALLOC_ALLOW_THP=2`), its time in user space was 2.40 and 2.53 mc instead of 3.07 and 2.98, in two pairs of simultaneous runs on a
busy machine. It held 149 and 186 MB instead of 111 and 86. In overload, page faults after each purge took another 0.1 to 0.3 mc.

## Options

| option | result |
| --- | --- |
| mimalloc's setting | One live block keeps 2 MiB, so a burst's memory never returns. Rejected, as before |
| `MADV_COLLAPSE` for regions of which three quarters are resident, and a purge only after the heap has shrunk by a third | Built. It covered 14 of 90 MB and 33 of 139. Most regions are 30 to 80% resident, because the pages of each size class are partly untouched |
| an arena of our own, whose commit callback knows the free slices | Not built. It must exist before the first allocation, and so in shops too |
| **`MADV_COLLAPSE` for the densest regions, within an allowance** | Chosen. It covers 80 to 98% |

The allocator counts its live bytes. While they are at least 48 MiB and the process uses 0.3 cores, the memory thread purges nothing, and
collapses regions until the resident bytes are twice the live ones, or 128 MiB more. At one and a half times that excess, or when either
condition ends, it purges as before. Shops use the C library's allocator, and are unaffected.

## Result

An idle machine that ran three labs at a time, with a threshold of 32 MiB. Each lab was overloaded, and most were void.

| load | figure | without | with |
| --- | --- | --- | --- |
| fleet, 215 shops, six runs | user space, mc | 1.76 to 2.03, median 1.90 | 1.56 to 1.81, median 1.64 |
| | delivered | 20 to 38% | 17 to 34% |
| | anonymous memory, MB | 117 to 166 | 163 to 224 |
| downloads, 200 shops, three runs | user space, mc | 2.26, 2.15, 2.18 | 2.00, 2.03, 2.06 |
| | delivered | 34, 41, 32% | 36, 38, 43% |
| | anonymous memory, MB | 297 to 318 | 363 to 369 |

So user space takes 7 to 14% less. **A gain in delivered bytes is not shown.** In the fleet's runs the connector was 8 to 27% idle with
either build, so something else set the rate. A valid run with 200 shops delivered 49% with 16% of idle time; the leg's rate limit is
the suspect, and was not traced. A hub's gain was not measured.

## Cost

mimalloc does not know that a collapse has refilled a range that it had purged. Such pages stay resident until they are used and freed
again, which the allowance bounds. With the threshold of 32 MiB, the connector of `record-16` kept 44 MB after its burst instead of 30,
and 63 at first, which is near the case's limit. So the threshold is 48 MiB. Three runs then kept 30, 30 and 45 MB, of peaks of 122, 122 and 146.

A collapse copies 2 MiB on the memory thread. It makes at most 32 a second, 2 ms apart.
