# The time of a policy push

## Problem

In `fleet-wide` on 90 hubs and 60 connectors, the last shop acknowledged a policy after 5.15 s. The limit is 2 s. The push took 2.6 s to reach the first hub,
and the last shop followed the last hub by 2.2 s.

## From the hub to the shop

The policy lists every hub and connector, so it grows with the fleet. A shop asks for one part of 1,100 bytes per round trip, because a burst would delay its
calls. The simulator reproduces that with eight shops and no noise: 1,834 ms for the slowest shop, which is on LTE.

| option | verdict |
| --- | --- |
| More parts per request | Not built. Six parts are 55 ms of queue on a link of 1 Mbit/s, and the time still grows with the fleet. |
| Compression | Not built. Keys do not compress, and a shop would gain a library. |
| A delta from the previous version | Chosen: 106 ms in the same run. |

A hub computes one delta per version, by rsync's block matching. A line diff is quadratic at worst, and would run in a worker that relays calls. The signature covers
the result. A shop that skipped a version, a hub that has just started and a released peer use the whole policy, and so does the request after an invalid result.

## From the operator to the hubs

`NESTGATE_LOG=nestgate_control::store::etcd=trace` prints the time of each request. With 4,200 shops on several machines, one void run each:

| step, ms | `fleet-thin` | seed 7 | `fleet-wide` |
| --- | --- | --- | --- |
| connection, login and first read | 172 | 239 | 468 |
| the inventory: two reads, 650 kB | 375 | 353 | 621 |
| the current policy, its copy in the history, and the commit | 237 | 358 | 599 |
| until the last shop has acknowledged, in all | 1,364 | 1,620 | 3,033 |
| the same before the deltas, on other machines | 1,780 | 1,780 | 5,150 |

No request timed out. The push is a chain of round trips, each of them tens of milliseconds on that network. A copy of the inventory's base on the operator's disk would save 0.3 to 0.5 s, and is not built.

The chain was not shortened. The reads of the inventory depend on each other, and the second read of the policy belongs to the compare-and-swap and its check for a rollback.
Joining the history's write and the commit would save one request, and needs a transaction of several keys in both stores.
