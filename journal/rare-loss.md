# Rare loss, and outages that passed for loss

All figures are simulated. "Before" is `68382b9`.

## Payments at 0.1% loss

Repeats began at 0.3% loss. Below that, one lost packet cost a payment 120 to 160 ms, and a shop's 99th percentile is its worst payment.

The first scenario misled: it had the same 206 to 247 ms without any loss. Its tills paid every 2 s, so payments waited for their predecessors.
`traps/payments-in-a-shrinking-cell` has many tills that pay rarely.

| option | verdict |
| --- | --- |
| A lower threshold | Rejected. The direction without bulk has 50 packets a second, so it sees its first loss after 20 s. |
| Faster retransmission | Rejected. It needs at least one RTT and a report, about 100 ms on LTE. |
| Repeat payments and session control until 5,000 packets in a row have arrived (`f371838`) | The worst shop's p99 on eight seeds fell from 45 to 163 ms to 35 to 95. But control includes the receipts of transfers, and `overload-hub` delivered 358 instead of 371 Mbit/s. |
| The same, for control only where it leaves with a payment | Chosen. `overload-hub` has 370 Mbit/s. |

A payment on a new connection with a TLS handshake has three exchanges, and each meets the cell's queue. In the 4 s around the cell's shrinking, such payments still had 118 to 125 ms.

## Fiber that returns and flaps

Shops with three uplinks had little goodput 20 s after their fiber returned. The first 64 variants of outages and flaps all had over 87%. One shop of `traps/fiber-returns` then had 27%, after an unrelated change.

Its first report after a flap was an old one, from before the outage. The estimator cleared its loss at that report, and counted the outage at the next: 60%. Video and bulk then avoided the
fiber for 30 s, although the call on it lost nothing. Now no report counts that covers packets sent before the path came up, and the avoidance ends after 100 packets without loss.
Together they gave 91 to 93% on that seed; they were not measured apart.

That explanation was incomplete, and a later build had 80%. Since urgent packets can overtake others, a receiver counts the packets of a fresh gap as unread, and its count never falls.
After an outage, the next reports therefore showed 100% loss until as many packets had arrived, and the loss bound cut the rate to its minimum. The exclusion now lasts while the count stays
constant, and covers the controller's samples too: 93.5 to 94.4% on four seeds. This fault is newer than `68382b9`, so it is not proven that the earlier low goodput had either cause.
A selector test covers the end of the avoidance. The exclusion has only the scenario.
