# What the correctness fixes cost in speed

Commit `23df9d0` and a later one ran alternately, three times each, as release builds in network namespaces on one otherwise
idle virtual machine with 32 AMD EPYC cores. The command was `nestgate lab run SCENARIO`. The two comparisons ran on different
machines.

| scenario | figure | `23df9d0` | `d493ea2` | `23df9d0` | `6524f22` |
| --- | --- | --- | --- | --- | --- |
| `single-flow` | Gbit/s | 5.22, 5.32, 5.66 | 5.09, 5.62, 5.09 | 3.83 (void), 4.55, 4.54 | 4.96, 4.53, 4.75 |
| `reference-shop` | goodput, % | 95.2, 95.2, 95.1 | 95.2, 95.1, 95.1 | 95.1, 95.1, 95.2 | 95.1, 95.1, 95.2 |
| | voice, added ms at p99 | 3.96, 3.99, 3.95 | 3.98, 4.01, 4.15 | 4.31, 4.33, 4.09 | 4.33, 4.39, 4.39 |
| `hub-faults` | longest stall, ms | 1,518, 1,505, 1,509 | 1,538, 1,557, 1,531 | 1,510, 1,529, 1,509 | 1,546, 1,508, 1,544 |
| | goodput, % | 91.8, 92.7, 91.1 | 91.7, 92.7, 89.8 | 89.2, 91.2, 92.5 | 91.8, 92.1, 92.7 |

In both comparisons, the median of the longest stall is about 30 ms higher, and that of voice under 0.1 ms. The rates of one
flow overlap; on the second machine, both commits missed the target of 5 Gbit/s. The later commits passed all other checks.
`23df9d0` missed the 30 ms of voice in one run of `single-flow` on each machine (30.3 and 36.1 ms), and in one of `hub-faults`
on the second (58.6 ms).

Not measured: the capacity of hubs and connectors, and the rate of new connections in a pool. The costs in availability and
behaviour are in the [changelog](../CHANGELOG.md#what-the-fixes-cost).
