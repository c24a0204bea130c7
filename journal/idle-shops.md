# Idle shops

## Problem

In `idle-metered`, a shop with one open connection and a payment a minute sent 11.9 kbit/s on metered LTE, or 3.8 GB a month. The limit is 1.5.
Queries to two hubs and session reports each ran once a second, and every packet brings feedback with it.

## Changes

Simulated, the worst of 12 shops over seeds 1 to 5. Each row includes those above it.

| change | kbit/s |
| --- | --- |
| `68382b9` | 11.8 (seeds 1 and 2) |
| An idle session reports every 20 s, and an idle metered shop sends one packet per hub every 15 s. | 2.42 to 2.79 |
| A dead hub gets pings at that interval too, and an initiation every 30 s. Busy metered shops query every 2 s. | 1.34 to 1.69 |
| One payment does not end the quiet schedule, and causes no second report. This replaces the queries every 2 s. | 1.14 to 1.33 |
| Payments are repeated until a path has proved lossless, which a shop at night never achieves. | 1.42 to 1.71 |
| A metered path repeats them only for measured loss. | 1.18 to 1.36 |

The second row's miss was not idle traffic at all: the dead hub was pinged every 250 ms, for ever. That also applied to a metered uplink beside
working fiber, which now keeps its long interval.

Without the second report, a lost receipt is not repeated by itself. An end that has unconfirmed bytes and has heard nothing for a second now sets
`needs_answer`, in either direction.

## Failover

`failover/idle-metered-shop` starts payments from either side 0.1 s after the hub dies. With other faults in its place, the longest stall is (seeds 1 and 2):

| fault | `68382b9` | now |
| --- | --- | --- |
| the hub dies, or loses its shops | 0.79 s | 0.44 s |
| it loses its connectors | 0.48 s | 0.35 s |
| it has just restarted | 0.29 s | 0.58 s |
| all hubs have just restarted | 1.3 s | **8.3 s**, toward the shop |
| the NAT takes a new port | 0.57 s | **7.8 s**, toward the shop |

The last two are the price. Nothing can reach the shop until it sends, which takes up to 15 s. A shop without a standby therefore stays at one query a second, so
no single failure of a hub has this effect.

| option for those two | verdict |
| --- | --- |
| A ping every 2 s | Not built. By its packet sizes it adds at least 0.5 kbit/s, which exceeds the limit. |
| A keepalive without an answer every 2.5 s | Not built. It adds 0.19 kbit/s, which the worst shop does not have to spare, and cures only the NAT's case. |
