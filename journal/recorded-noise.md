# Recorded noise, and the stalls over 3 s

## Problem

Every run of 4,200 shops had a few that stalled for over 3 s. Simulated pauses of up to 100 ms did not reproduce that, and the report did not say what a stalled flow had met.

## Recording and replay

A probe on each core records how late it wakes, and the emulator records how late the packets from each other machine arrive. Both are *holds* of 5 ms or more.

**The guess that processes pause was mostly wrong.** In 80 s on 11 machines, no thread paused for over 28 ms. But all packets of one machine were held for 40 to 90 ms several times,
and those from one hub to one connector for up to 159 ms. No event loop can detect that as its own pause. Busier machines had both kinds: pauses of up to 183 ms and holds of up to 0.9 s.

A replayed hold does not respond to the load, whereas a real one may be a queue in the machines' network. The replay therefore shows what holds do to the gateways, and not what causes them.

## The stalls

The first recording at its own length gave stalls of under 1 s. With every hold five times as long, nine `fleet-wide` shops stalled for up to 9.5 s, and the timeline showed the pattern that real runs then showed too:

1. Dense holds of 25 to 45 ms read as a queue. The fiber's estimate falls from 32 to 0.6 Mbit/s within a second, while the link is empty. It now has [a lower bound](#the-collapse-of-the-estimate).
2. The scheduler then leaves one flow without a byte for seconds, although the shop's other flows go on. That had four causes.

Stalls are simulated, in seconds, and each row's "before" has the rows above it.

| cause | change | measured in | before | after |
| --- | --- | --- | --- | --- |
| A slower path left each flow's first bytes to the fiber, by its estimate. Calls took nearly all of that. | Use the rate at which video and bulk left during a backlog (b32db78) | five-fold noise, 3 seeds | 9.5, 4.0, 1.9 | 2.5, 2.4, 1.8 |
| | | `traps/calls-fill-fast-path` | 1.7 to 2.2 | 0.6 |
| A remainder of a few bytes still waited for the fiber. | Leave nothing under one packet (9b8575e) | five-fold noise | 2.2, 3.6, 1.8 | 2.3, 1.5, 1.6 |
| Bulk paid for one large packet at 1.5 kB/s plus a fifteenth of video's new, low rate. | The debt ends after 0.5 s (a909a69) | `traps/bulk-after-rate-drop` | 5.7 to 6.4 | 1.3 to 1.7 |
| Slower paths, which send bytes far ahead, used up the flows' turns. | Only a flow's first bytes use its turn (903f1e6) | a full run's noise, 1.5-fold | 1.4, 2.8, 3.5 | 1.2, 1.6, 2.0 |

The second row was first taken for the cause of a real stall of 4.3 s. It changed nothing in a replay of that run's noise, and the third row fits that stall better.
For the last row, a first attempt only kept the order of the flows that a slower path skips. It gave 1.4, 2.8 and 3.1 s, and was not committed.
On five seeds of the five-fold noise, the release has 1.9 to 9.5 s, with three seeds over 3 s, and 903f1e6 has 1.5 to 2.3 s.

## The collapse of the estimate

Each hold lowers the estimate by a factor: one of 100 ms took it from 31 to 8 Mbit/s. Regrowth takes 0.8 s, so dense holds multiply.
The figures are from one simulated flagship of `fleet-wide`, with a recording of 16 machines at three times its length. Its worst machine paused for 19% of the time even without that factor.

| design | seeds | longest stall: mean; worst, s | MB on LTE | voice in `real-lte`, ms |
| --- | --- | --- | --- | --- |
| before | 8 | 1.27; 2.61 | 19 | 25.6 |
| Undo a reduction if packets from before it find the queue empty, as RFC 4015 does (2cb5649, reverted) | 8 | 1.19; 1.65 | 19 | 28.6 |
| before | 16 | 1.30; 3.00 | 21 | 25.2 |
| With frequent spikes, keep 40% of the last minute's peak | 16 | 0.88; 1.31 | 15 | 28.6 |
| The same with 25% | 16 | 0.93; 1.61 | 16 | 26.2 |

The undo seldom applies where holds follow each other, and the estimate still fell to 0.3 Mbit/s. The bound of 25% also added 2 and 3 ms to calls on the T-Mobile and Verizon traces, because
a radio's spikes are real changes of its capacity. **Choice:** 25%, on wired uplinks only. With the controller's other changes for pauses, that gives 0.91; 1.17 s.
The mean payload stays at 31 of 38.6 Mbit/s, and the worst seed's fell from 18 to 12: the bound prevents the stalls, and does not fill such a path.

## Priority inversion in a full connector

The first full run with two receive queues had calls that were silent for all 120 s. On the slowest connectors, the urgent queue stood at 2.5 s while video was still delivered.
Urgent packets had one time budget per iteration, and repeated payments kept their queue full. An iteration now takes no video or bulk while urgent packets wait, up to seven times in a row (9ad152f).
With 175 shops on each saturated worker, on several machines, voice fell from 50 to 17 ms pooled and from 92 to 38 ms in the worst shop, at the same payload. That is one run each, and the builds differ in other commits too.

## The control stream

Its probes went to all connectors in turn, and with 4,200 shops each had 143 samples for a 99th percentile. They now go to the shop's own connector, 600 times (de42502).
This changes the measure "voice above its control stream", probably downward, and nobody else has reviewed it. The first row below has the old measure.
In namespaces, the probes do not meet replayed delays.

## All runs at full size

One run each, on several machines, and all void. None reset a flow or lost a byte. [fleet.md](fleet.md#the-last-runs-of-4200-shops) has the last three in full.

| scenario | commit | hubs; workers of a hub, a connector | Gbit/s | longest stall; shops over 3 s | voice above control, 99% of shops | also |
| --- | --- | --- | --- | --- | --- | --- |
| `fleet-thin` | f38d371 | 24; 2, 2 | 8.41 | 120 s; 1,161 | 100 ms | the inversion, on 6 cores; 3 failed payments, 56 late streams |
| `fleet-thin` | de42502 | 24; 2, 3 | 8.58 | 4.0 s; 20 | 47 ms | the worst stall fits bulk's debt; that hub's machine lost 31% of its time |
| `fleet-wide` | de42502 | 60; 2, 2 | 38.4 | 8.2 s; 117 | 31 ms | the same debt; after the site failure, hubs exceeded their machines' network; policy in 3.6 s |
| `fleet-thin` | 418542e | 24; 2, 3 | 8.61 | 2.7 s; 0 | 29 ms | |
| `fleet-thin`, seed 7 | 418542e | 24; 2, 3 | 8.61 | 2.8 s; 0 | 33 ms | |
| `fleet-wide` | 418542e | 90; 2, 2 | 39.7 | 2.5 s; 0 | 37 ms | policy in 5.2 s |
| `fleet-thin` | 26babe5 | 24; 2, 3 | 8.52 | 4.8 s; 19 | 45 ms | a shop machine ran up to 0.84 s late; 170 late streams |
| `fleet-thin`, seed 7 | 26babe5 | 24; 2, 3 | 8.56 | 4.6 s; 7 | 34 ms | the same machines |
| `fleet-wide` | 60a2c36 | 90; 2, 2 | 31.3 | 118 s; 584 | 86 ms | 1,000 cores instead of 1,536; 862 late streams; payments failed in 5 shops |

The machines differ between the runs, so the rows do not isolate the changes.
The last three are worse than those at 418542e, and so were their machines: the harness was 26, 23 and 68 ms late instead of 16, 18 and 24. No run compared the two builds on the same machines, so
a regression is not excluded. The simulation of 4,200 shops shows none (2.0 s against 1.9), but it precedes the last changes of the controller.

The smaller machines of `fleet-wide` were a wrong guess. A fifteenth of it, with hubs of 4 cores and connectors of 6, had delivered 99% of its target with stalls of 1.7 s. At full size, every hub has fifteen times as many legs.

## Open

- Dense holds still leave flagships on LTE and satellite beside a partly empty fiber.
- Shops stay with a connector whose packets are 0.2 to 1.6 s late. Their calls expire, and one download got no byte for 118 s although its shop received other packets. [slow-connectors.md](slow-connectors.md) has the later repair.
- A camera stalls for over 3 s where its shop's machine keeps running 0.1 to 0.5 s late. The lower bound of the estimate does not prevent that.
- At 418542e, one payment on fiber stalled for 0.63 s without a pause or a hold to explain it. Twenty simulated runs with noise, 0.3% loss and a site failure gave at most 0.21 s.
- In the two runs at de42502, shops left a hub 760 and 943 times because it "loses packets or stalls". Whether each was right was not checked.
- Eleven machines are 1 to 7 ms late at p99 with the traffic of `fleet-thin`, and ninety are 16 to 21 ms late at the same load per machine. The number of pairs of machines is the suspect.
