# What the correctness fixes cost in speed

Commits `23df9d0` and `d493ea2` ran alternately, three times each, as release builds in network namespaces on one otherwise
idle virtual machine with 32 AMD EPYC cores. The command was `nestgate lab run SCENARIO`.

| scenario | figure | `23df9d0` | `d493ea2` |
| --- | --- | --- | --- |
| `single-flow` | Gbit/s | 5.22, 5.32, 5.66 | 5.09, 5.62, 5.09 |
| `reference-shop` | goodput, % | 95.2, 95.2, 95.1 | 95.2, 95.1, 95.1 |
| | voice, added ms at p99 | 3.96, 3.99, 3.95 | 3.98, 4.01, 4.15 |
| `hub-faults` | longest stall, ms | 1,518, 1,505, 1,509 | 1,538, 1,557, 1,531 |
| | goodput, % | 91.8, 92.7, 91.1 | 91.7, 92.7, 89.8 |

The longest stall is about 30 ms longer. The median rate of one flow is 4% lower, and the ranges overlap. All runs passed
their checks, except the third of `single-flow` on `23df9d0`, whose voice gained 30.3 ms.

Not measured: the capacity of hubs and connectors, and the rate of new connections in a pool. The costs in availability and
behaviour are in the [changelog](../CHANGELOG.md#what-the-fixes-cost).
