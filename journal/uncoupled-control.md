# The uncoupled control

Before removing the three failures of nested tunnels, we had to reproduce them. `--stack uncoupled`
is the conventional design, built from stock parts: one QUIC connection with Cubic and retransmission
per uplink, a greedy scheduler, and stock QUIC with Cubic inside. Voice and payments have strict
priority in it, so it does not lose by a missing feature.

Figures are simulated unless they say otherwise, and name their scenario.

## Stacked queues

Voice delay added at p99 on LTE with a 60 ms round trip and an 800 ms buffer:

| load | control | nestgate |
| --- | --- | --- |
| three greedy transfers (`benchmarks/comparison.toml`) | 832 ms | 2.6 ms |
| the same in namespaces | 833 ms | 11.6 ms |
| paced at 85% of the nominal rate, while the rate wanders between 70% and 120%; worst of four shops | 1,140 ms | 17 ms |
| paced at 85% of a constant rate | 2.6 ms | 2.3 ms |

We expected 85% load alone to fill the buffer. It does not: a paced source leaves Cubic nothing to
probe with. The buffer fills whenever a backlog forms, and a dip of the radio's rate is enough. With
the rate steps of `stacked-queues`, the control adds 6.9 s.

## Herding

`herding`: 200 shops whose shared fiber upstream degrades.

| | control | nestgate |
| --- | --- | --- |
| path reversals of the worst call | 13 | 1 |
| shops with more than two | 147 | 0 |
| swing of the fiber upstream's load | 104% | 1.9% |
| swing of the LTE carrier's load | 106% | 9.0% |
| voice delay added, p99, worst shop | 95 ms | 8.8 ms |
| goodput | 52% | 91% |

## Spurious retransmissions

Bytes sent per payload byte delivered, as the emulator counts them. Headers account for 1.07.

| | control | nestgate |
| --- | --- | --- |
| one flow on 20 ms and 600 ms (`reordering`) | 1.68 | 1.07 |
| one flow on three links (`reordering`) | 1.92 | 1.07 |
| one flow on 20 ms and 600 ms (`benchmarks/comparison.toml`) | 2.13 | 1.07 |
| the same in namespaces | 1.85 | 1.07 |

The doubling is the smaller harm. Every false loss also cuts the inner window, so goodput falls under
1% of the links, against nestgate's 93%.

## The control's scheduler

No single rule showed all three failures.

| rule | `reordering` | `herding` |
| --- | --- | --- |
| lowest RTT first, for every class | no doubling (1.09): it never leaves the fiber, so goodput is 58% to 77% | flaps: 11 reversals, 94% swing |
| spray video and bulk | doubles | steady (0 reversals, 4% swing), because goodput collapses to 37% and nothing is congested |
| spray bulk, lowest RTT for the rest (chosen) | doubles | flaps |

The first row is the fairer estimate of a well-tuned conventional tunnel's goodput. The control counts
no duplicates, so `spurious_retransmit_pct` has no samples under it.
