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
| all hubs have just restarted | 1.3 s | 2.8 s, toward the shop |
| the NAT takes a new port | 0.57 s | 2.3 s, toward the shop |

## Reachability within 3 s

The first design broke the failover promise in the last two rows. Nothing can reach the shop until it sends, and it sent every 15 s:
`failover/idle-shop-loses-both-hubs` stalled for 13.5 to 15.5 s, and `failover/idle-shop-rebinding` for 7.8 s. They now take 2.66 to 2.79 s and
1.96 to 2.25 s (six seeds).

The shop pings its active hub after 3 s less the recovery, which is at most 0.6 s and seven RTTs: the ping's timeout, a tunnel, a query, an invitation and a new session.
That gives 1.98 s at an RTT of 60 ms. A ping and its answer are 141 bytes, or 0.57 kbit/s, so other packets had to go. `idle-metered`, seed 1, the worst of nine:

| change | kbit/s |
| --- | --- |
| The ping. Queries leave every 120 s or with a change to report, and the hub returns one ping in 55 s instead of each. | 1.70 |
| An idle session on a metered path reports every 60 s. That path raises its MTU only for a large packet. | 1.53 |
| The hub returns one ping in 115 s, the standby gets one in 18 s, and a dead hub an initiation in 120 s. | 1.496 |

Seeds 2 to 5 have 1.28 to 1.40. The rest is payments, at 2 kB each, and about 0.2 kbit/s for the hub's failure.

| option | verdict |
| --- | --- |
| A keepalive without an answer | Not built. It cures only the NAT's case. Toward the standby it would save 0.04 kbit/s, and hide its restart for minutes. |
| No pings to the standby | Not built. It saves 0.06 kbit/s, and the failure of one hub would then stall for over 2 s instead of 0.44. |
| An answer without measurements | Not built. It saves 0.08 kbit/s, and needs a new frame. |

Over ten phases of the ping, the longest stall is 2.91, 2.80, 2.72 and 2.97 s at RTTs of 30, 60, 100 and 150 ms. From 200 ms, the interval stays at the
1 s of every other shop, and the recovery from a double crash exceeds the rest.
