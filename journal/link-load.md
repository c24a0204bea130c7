# Why was this shop slow?

An operator's trial filled a link, and the shop stayed `healthy`, with no event, no capacity and no culprit.

## Where the load is measured and kept

| option | verdict |
| --- | --- |
| the shop samples, and sends the samples | Not built. An idle metered uplink would pay for them, and shops of 0.2.1 would have none for weeks. |
| the shop keeps them, and a diagnosis reads them | Not built. The question is asked most about a shop that is offline or was replaced. |
| Prometheus only | It now gets the capacity and the state, but a talker as a label would be unbounded. |
| **the hub samples its own counters twice a second** | Chosen. It already visits each shop then. |

| storage | verdict |
| --- | --- |
| lines in the event history | Not built. 1,000 shops have 288,000 samples a day, which is all that history holds. For that reason `uplink was full` is also derived from the samples when they are read. |
| files for each shop | Not built. Shops change hubs, so the bound would be 20,000 times one shop's. |
| **32 pairs of files, by the name's hash** | Chosen. A query reads 8 MiB of 256. A sample with two uplinks and two talkers took 138 bytes. |

## When a link is full

Senders keep a small queue on a full link: 4 ms and 2% of the RTT, or 0.5 ms beside a call. All figures are simulated, with one shop: fiber
with and without jitter, LTE with 2 and 10 ms of jitter, and satellite, each with and without a call. A greedy transfer ran for 40 s.

| rule | transfers found | video at half of the rate, counted as full | paced bulk at half, counted as full |
| --- | --- | --- | --- |
| the hub reads both directions' delay; a queue in 6 of 16 readings | 20 of 20 | 9 of 10 | not run |
| 10 of 16, a higher limit under 1 Mbit/s, and the shop reports its own queue | 20 of 20 | 5 of 10 | 2 of 10 |
| **and only while the shop has a backlog; the hub's return delay counts only from 100 ms** | 20 of 20 | 0 of 10 | 0 of 10 |

The first guess was that the hub could measure both directions. But the return delay is that of one feedback packet, which travels with a
burst. A video frame has a queue too, so a queue alone does not show that a link is the limit.

With the last rule, the capacity was within 3.2% of the link's rate. The duration was 36 to 40 s, except for uploads beside a call with 10 ms
of jitter: 14 and 22 s. Toward the shop, the hub knows no backlog, so it ignores a queue whose packets arrived faster than 1.5 times the
average. The simulator has no video in that direction, so this guard was checked only against the greedy transfers.

**Missed:** with a buffer of 2 ms and no call, neither transfer was found. Loss would show that limit, but would also mark every lossy link
with a camera as full.

## Top talkers

Streams have offsets, and the flow table counts routed bytes. A shop sums them by conversation every 15 s, and subtracts the previous sums, so
no flow needs more state. Ended flows wait in a list of 1,024 that drops its smaller half. Only proxied datagrams and breakout packets needed
a new count: one lookup and one addition, in shops only.

The report is an event, which is repeated until a hub confirms it, and which a hub of 0.2.1 skips. It is queued only behind no other event, so
that breakout during an outage cannot displace the outage's own events.
