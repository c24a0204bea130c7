# A longer route, foreign traffic, or noise

This continues `feedback-window.md`. "Before" is `68382b9`. All figures are simulated. Other changes to the gateways landed between the builds that are compared here,
so each table's rows are from one build unless it says otherwise.

## Problem

On a full LTE link whose RTT rose to 180 ms while its rate fell, calls lost up to three quarters of their datagrams (`traps/rtt-rises-under-load`). The traces showed four faults.

| fault | effect |
| --- | --- |
| The new delay did not respond to the rate, so it passed for foreign traffic. `Competing` kept half of the earlier rate, which exceeded the new capacity | the sender filled the buffer: 2.4 s of queue |
| After a step, the estimate returned to its value before the step | 280 ms of queue |
| The base RTT rose one report before the clock credit did | calls were refused until the next report |
| The ignored delay was a running minimum, and a step raised the base by 1 to 2 ms too little | the rest passed for a queue: 18 to 55% load |

## Telling the two apart

Voice is the percentage delivered in the 10 s after a ramp of 2 s. Shares are the least shop's kbit/s beside Cubic, on two to eight seeds; `cross-traffic` needs 4,500, and the other two 2,000.

| rule | voice | `cross-traffic` | one direction full | both full |
| --- | --- | --- | --- | --- |
| before: a long delay that does not respond is foreign | 53.5 | 5,750 to 6,390 | 3,460 to 3,480 | 3,210 to 3,380 |
| the first such delay is a route, and only a second one is foreign | 99.7 to 99.9 | 1,820 | 175 to 214 | |
| a delay in one direction is foreign at once | 99.9 | 5,330 to 6,030 | 3,540 to 3,810 | |
| and any that falls 12% under its value at the detection | 99.6 to 99.8 | 4,490 to 5,360 | 3,170 to 3,810 | 313 to 3,440 |
| and any that falls 8% under its greatest value (chosen) | 99.1 to 99.9 | 5,490 to 6,120 | 3,480 to 3,810 | 2,060 to 3,320 |

- The second rule failed because no second detection came: each pause raised the ignored delay along Cubic's sawtooth, and the sender stayed at 0.5 Mbit/s.
- The price of the chosen rule is a later start beside foreign traffic in both directions. Waiting for a probe after the fall, instead of acting at once, gave 1,710 to 2,710.
- Resuming at the best delivery rate since the delay last changed delivered only 95.2% after a step, because the round of the step began at the old capacity. Without that round it is 99.3%.
- Not built: raising the base RTT to a windowed minimum. It would absorb the troughs of Cubic in both directions, for as long as that traffic lasts.
- Not built: a floor that rises until the link is full. On a route, finding that point queues about 90 ms, and the call has about 20 to spare.
- The scenario first asked for 99% of the calls from 20 to 30 s too, and had one link of 70 ms. That cannot hold: at 95 ms one way, the age bound starts at 125 ms and gains 0.5 ms a second
  without an hour of history (`age-bound.md`). Those calls had 80 to 96% then.

## Noise

The population's slow LTE uplinks missed their load for the same reason as these links did: 2 ms of noise exceeded a third of a call's target, so the rate never grew.
The *hard shops* are the 114 of seeds 0 to 1,999 that were near a limit. The *shared cell* is a quarter of `crash-in-brownout`; its figure is the least LTE-only shop's kbit/s on four seeds.

| the queue is not empty from | hard shops that miss the load | shared cell |
| --- | --- | --- |
| a third of the target, for 3 packets (before) | 13 | 770 to 900 |
| 55% of it, for 5 packets | 2 | 156 to 366 |
| a third, plus 20% of the jitter | 11 | 770 to 850 |
| a third for 8 packets, or 8 ms at once | 3 | 700 to 890 |
| 2 ms for 6 packets, only where a third of the target is less (chosen) | 4 | 840 to 980 |

The second row looked best until the shared cell ran: its slow shops grew whenever the common queue dipped, and their calls had 60 to 70 ms instead of 30.
The chosen threshold is also at most the jitter. Without that, `Startup` ended one report late on a clean link, and queued 53 ms against a limit of 50.

## Handovers of low-orbit satellites

These were 20 of the 25 missed calls. After a gap of 67 ms, the estimate rose from 23 to 36 Mbit/s: the queue had drained while the window stopped the sender, and the sample took that for capacity.
`feedback-window.md` lists a cap on such samples as no gain; its harness missed the case. With a cap from a fall of 10 ms, 11 hard shops miss the call's limit instead of 19; from 4 ms, 15 do.

## Mechanisms removed alone

Missed loads and calls of the hard shops, from 2 and 11.

| removed | loads, calls | kept |
| --- | --- | --- |
| certain queue | 1, 10 | no |
| jitter in the empty threshold | 1, 12 | no |
| greatest gain in `Steady` | 2, 12 | no |
| limit on a burst's delay | 2, 11 | no |
| least loop delay | not run alone; no scenario changed its verdict | no |
| limit on `ProbeUp`'s overshoot | 1, 11 | yes: not tested on shared queues |
| skipped pauses | 2, 12 | yes: the same |
| least margin of the window | 2, 11 | yes: the same |
| counted rate | 3, 15 | yes |
| small steps at the known capacity | 2, 21 | yes |

Five constants left `proxy/congestion/` and six came, so the aim of under 100 is missed: there are 131. The three detectors of foreign delay were not merged.

## The first download

The first round sent 1 Mbit/s at any RTT. Times are ms for a first file of 0.1, 1 and 10 MB, on one seed.

| start | fiber | LTE | seeds of `overload-connector` that pass |
| --- | --- | --- | --- |
| before | 198, 411, 685 | 430, 841, 2,448 | 4 of 4 |
| 19 kB per base RTT (chosen, as 20 kB) | 134, 313, 589 | 432, 841, 2,450 | 3 of 4 |
| and no limit on the doubling time | 111, 244, 507 | 361, 699, 2,301 | 1 of 4 |
| the same with 30 kB | 93, 213, 481 | 369, 688, 2,282 | 2 of 4 |
| the same with 40 kB, up to 60 Mbit/s | 83, 182, 448 | 354, 647, 2,256 | not run |

Without the limit, shops that start together reach 98 Mbit/s in 0.2 s, and the overloaded connector delivers about 4% less in the following 7 s. That scenario's limit decided.
The faster rows remain possible once the data centre's limiter recovers sooner.

## Two recorded LTE links

The aim was more load at 25 ms. Geometric mean of the call's p99 in ms, and mean load in percent, of 29 pairs from `home3`, the short mahimahi traces and Verizon's driving uplink:

| change while voice is copied | delay, load | delay per point of load |
| --- | --- | --- |
| none | 19.0, 52.0 | |
| weights of 0.6 and 0.3 for the backoff | 26.8, 65.2 | 2.6% |
| the spike level decays five times as fast | 22.9, 57.8 | 3.2% |
| full window backoff, and no damped rise | 20.3, 54.7 | 2.5% |
| full backoff with larger steps | 21.3, 57.2 | 2.2% |
| full backoff with a target 5 ms higher | 24.1, 61.0 | 2.6% |
| only spikes on both links at once count, from 20; 30 ms | 20.8, 53.7; 25.4, 59.2 | 5.3; 4.0% |

All lie on about one curve. The last row was meant to hold every shop near 25 ms, but on the driving downlinks it only moved along the curve too, from 25.7, 42.4 to 29.8, 48.2.
None is in the code or in history; they were switches in a scratch build. The new threshold for noise moves these links to 22.5, 58.0 by itself.

## Results

`4ad6bae`. The population's seeds from 400,000 were run once, and no change followed from them: 99.9% meet the load and 99.1% the call's limit.
On seeds 0 to 999, `68382b9` had 99.0 and 98.8%. Medians of the call's p99 in ms, and of the load in percent, from `benchmarks/recorded_links.py`:

| traces | one link, before | after | two links, before | after |
| --- | --- | --- | --- | --- |
| stationary or short | 53.9, 48 | 60.8, 54 | 12.4, 52 | 15.9, 57 |
| driving uplinks | 57.3, 50 | 59.3, 55 | 21.9, 52 | 27.4, 59 |
| driving downlinks | 60.8, 41 | 64.8, 47 | 24.8, 43 | 33.8, 53 |

So every set now has 50% on two links, but two exceed 25 ms, and one link has 2 to 7 ms more. The threshold for noise could shrink with the spike level, which should restore the earlier point; that was not tried.

Of the six scenarios for difficult links, 29 of 30 simulated runs pass on seeds 1 to 5. `lossy-links` has 45.5 ms for payments on seed 5, against 45.
In namespaces, only `carrier-throttle` passed all three seeds; `docs/benchmarks.md` has the values. The other three passed the last seed, which ran after the machine's compilers had mostly ended.
Waiting for a core is the suspect, but no run of `68382b9` under the same load was made, so a regression is not excluded.
