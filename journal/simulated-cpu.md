# CPU time in the simulator

## Problem

Computation took no virtual time, and the simulator had a load rule of its own. It could not show an overloaded gateway, and its fleet run lacked a loaded gateway's bursts.

## Design

The simulator now calls the runtime's batching rules. With `cpu_speed`, each turn of a hub or connector is charged, and the next waits for that time.

| option | verdict |
| --- | --- |
| Charge the simulator's own measured time | Rejected: not deterministic, and it has no system calls |
| One cost per packet | Rejected: the collapse comes from shrinking batches, which that cannot show |
| Costs per turn, packet, sent batch, application call and byte | Chosen |

A turn's 30 us and a sent batch's 8.6 us are from profiles. The others were set by hand so that a hub packet takes about 5 us at the fleet's mix. They
are not refitted when the data path changes: scenarios need a fixed capacity. A turn's output leaves at its start, which understates delay by one turn.

## Result

A fifth of `hub-share` on a hub with `cpu_speed = 0.2`, without overload limits, carried 365 of 670 Mbit/s, with 95 ms of voice delay, 319 MB on LTE and 63 MB
on satellite. The real hub carried 35% of the full scenario, at 192 ms, and spilled likewise. The model collapses in the same way, and less deeply.

Two artefacts made a simulated connector's turn last over 100 ms: charging a writer's whole socket buffer at once, and renewing the backlog's budget
in every pass of one instant.

Since turns are [bounded](priority.md), a busy worker has many of them, and none includes a wake-up. The 30 us are therefore split: 5 us for each turn, which is an
estimate, and 25 us only after a turn that left no work.
