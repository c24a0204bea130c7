# `failover-storm` collapsed on a machine with too few cores

Found in the project's own runs; it had no script. Figures are single runs of seed 41, with fewer shops on 2 to 5 virtual
AMD EPYC cores. The full scenario was not run again.

## Symptom

Hubs carried up to 1.4 Gbit/s with almost no payload, and the drain did not end. With 200 shops on 3 cores, all 196
hosted shops failed, while the 4 shop processes passed through the same hubs and connectors.

## Causes

1. **The lab.** Hosted shops have the lowest priority, and a late one ran through all of the time that it had missed.
   No packet could get an answer in that time, so it failed its uplinks, sent its chunks again and repeated its
   handshakes. That work made the next visit later still, by up to 16 s. The gateway's pause detection saw nothing.
2. **The gateways.** A shop process that waited for a core read reports from the time of its pause. They could not
   confirm what it had yet to send, such as the rest of a segmented packet, but counted as a stall after 400 ms. It
   withdrew its chunks and suspended the path, again and again. With 200 shop processes on 3 cores, that happened over
   1,200 times, and the drain took 230 s. Those shops shared 0.6 cores, so most of that time was a plain shortage.

A third possible cause showed in the simulator: [saturated hubs did not recover](bug-saturated-hubs-never-recover.md).

## Fixes

A hosted shop is paused for the missed time beyond 20 ms, and each missed visit counts as lateness. A subflow's stall
counts only if this end has run for half of it.

| case | before | after |
| --- | --- | --- |
| 330 shops on 5 cores, 326 hosted, with both fixes in those: payload; the harness's lateness at p99 | 36 Mbit/s; 5.1 s | 150 Mbit/s; 0.4 s |
| the same: violations of invariant 2, all `late_bytes` | 2,034 | 2 |
| simulated `overload/starved-shop`, five seeds: payload of the worst shop, kbit/s | 188 to 264 | 332 to 490 |

## Failed attempt

Resuming a late shop for only one visit interval left it 3 ms of sending per round. It now runs for 30 ms on fiber.

## Cost and limits

A gateway that pauses for more than half of the time withdraws the chunks of a subflow that has really stalled later than before.

A run that needs more cores than it has is still void, and its drain is slow: 150 s with 320 shops on 3 cores.
Hubs and connectors batch only when they are busy themselves, so they leave little to the lower priorities.

## Tests

`starved_shop_does_not_withdraw_its_chunks` and `scenarios/overload/starved-shop.toml`. The pause of a hosted shop has
no test of its own, because only a starved thread causes it.
