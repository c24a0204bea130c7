# Routes in a partition between sites

Figures are from namespaces on one machine. The case is `partition-2`.

## Problem

A connector lowers its metrics below those of a silent one, because a frozen process keeps its routes. In a partition both
sides did so, while the shops kept their connectors. Replies went to the side that could not pass them on, and payments
stopped in 5 or 6 of 10 shops until the partition ended.

## Options

| option | result |
| --- | --- |
| Lower no metric while a hub is unreachable | Not built. A frozen connector beside a dead hub would keep its routes, and so would a site that only the shops have lost. |
| Lower all metrics once any shop arrives from the silent connector | Not built. One shop that reaches one hub would move the routes of all. |
| Lower the metrics of the shops that have a session with a path | Not enough. A busy shop opens flows on both sides before it has chosen a hub, and both would then claim it. |
| **Lower those of the shops whose active hub is on this side** | Chosen. A shop opens new flows through a connector that its active hub reaches. Hubs say in `HubRole` whether they are active, so shops of 0.2.1 need no change. |

The first version kept the usual metrics for those shops: 9 for the first live connector, 19 for the second. It failed 3 of
6 runs with a dead hub and a frozen connector. A shop had skipped its first live connector, which therefore lowered nothing,
and 19 lost to the frozen 10. Now every connector that has the shop goes below 10. That passed 6 of 6 runs.

## What remains

A prefix has one route. A shop with connections on both sides loses the replies of those away from its active hub, until the
partition ends. Leases are to replace the whole mechanism.
