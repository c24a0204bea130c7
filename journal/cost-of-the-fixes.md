# What the correctness fixes cost in speed

Commits `23df9d0` and `e98e417` ran alternately, three times each, as release builds in network namespaces on one otherwise
idle virtual machine with 32 AMD EPYC cores. The command was `nestgate lab run SCENARIO`.

| scenario | `23df9d0` | `e98e417` |
| --- | --- | --- |
| `benchmarks/scenarios/single-flow.toml`, Gbit/s | 5.58, 4.59, 5.24 | 5.27, 4.83, 5.71 |
| `scenarios/reference-shop.toml`, Mbit/s of payload | 576, 575, 575 | 576, 576, 576 |

Neither differs beyond the spread of the runs. All runs of `reference-shop` passed their checks. The second run of
`single-flow` failed for both commits, with a rate under its 5 Gbit/s.

Not measured: the capacity of hubs and connectors, the rate of new connections in a pool, and `hub-faults`. The costs in
availability and behaviour are in the [changelog](../CHANGELOG.md#what-the-fixes-cost).
