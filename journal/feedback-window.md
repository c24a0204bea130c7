# A measured window, and the controller's remaining misses

This continues `controller-state-machine.md`. "Before" is `53d468b`.

## Problem

The call missed its limit in 22 of 1,000 random shops, `crash-in-brownout` had unfair shares on one of five seeds, and `radio-jitter` passed with 29.4 of 30 ms.

## Method

A scratch harness (not kept) ran the real estimator, controller and pacer on the lab's link model and scenario files, without QUIC. It was 20 times as fast as
`lab sim`, and missed on mostly the same shops. One evaluation had 32 cases and about 500 *hard* shops: those of population seeds under 7,200 without plain fiber, and a quarter
of those with several links. A search also drew seeds up to about 30,000. Its *cost* sums soft penalties; differences under 1 are noise. The traces and the acceptance
scenarios were used for tuning. The population's seeds from 200,000 were run only on the last two builds, and no change followed from them.

The harness was fair in a brownout where the simulator was not, so those figures are from a simulated copy with a quarter of the shops.

## The window

At a handover's gap, a call waits for the gap plus whatever follows into the queue. The window allowed about 45 ms beyond the RTT, and the first late report *opened* it,
because the return direction's queue counted at once. Harness, 508 hard shops:

| change | calls that miss | loads that miss |
| --- | --- | --- |
| before | 34 | 4 |
| average the return queue; also subtract the excess queue | 32; 25 | 4; 6 |
| that, and 10 ms less; 20 ms less | 21; 8 | 12; 56 |
| measure the feedback delay instead of adding allowances (`feedback_delay.rs`) | 19 | 5 |
| subtract a report's lateness instead of the excess queue, and smaller margins | 15 | 4 |
| subtract the jitter floor from the minimum delay | 15 | 0 |

- A tight window had a limit cycle: a stop gave a low sample one round later, which shrank the window. Weighting such samples by the sending rate took 9 missed loads to 2.
- Lost reports stopped the sender: 98.0% load at 3% loss, and 99.8% with room for one more report.
- With rare retransmissions, the jitter of 10 ms hid as much queue. Bounding the subtraction by four floors took 29 missed calls of 1,046 to 23. Unconditionally, it left 9 of 40
  links with 40 ms of jitter under 90% load; above an amplitude of 12 ms it is therefore relaxed, which leaves 3 of 80.
- Ignoring the maxima of the first 24 reports took that link's mean load from 96.4 to 98.7%.
- No gain: reports twice as often (44 against 46 missed calls, 21 against 4 missed loads), a window from the delivery rate, a cap on samples while a queue drains.
- A correction over 1.0 rounds instead of 1.3 saved 3 of 16 missed calls, but a shared LTE cell then oscillated: 53 against 25 ms for its call.

## Shares beside a call

The brownout's first queue cut an LTE-only shop to 0.15 Mbit/s. Its target was capped at 4.5 ms, and it measured 3.3 ms where faster shops measured about 2, so it hardly grew.
Under half of the line rate, the fairness term is now uncapped; the sharing detector has its own cap instead. The least share of the worst seed rose from 215 kbit/s (four seeds) to 770 (six).

A shop could also keep the higher target alone, and took 8 Mbit/s where 2.3 were fair. Contrary evidence now ends that state; the harness shows no difference.
`base-delay-behind-a-queue` failed 3 of 8 seeds with half of the fairness term, and none with 65%. That costs delay, so a shop's own link has 40%.

A base delay that fell in steps under 0.2 ms hid the serialization time, and a full link passed for a shared one (51 ms in `overload-connector`). Falls now correct the stored minima.

## Each mechanism removed alone

From a cost of 112.0. Pairs are voice p99 in ms / load in percent.

| removed | cost | largest effect | kept |
| --- | --- | --- | --- |
| refill after a pause | 124.4 | thin senders 32 to 58 ms | yes |
| bias of the maximum; of the rise | 122.3; 115.4 | 40 ms of jitter: 7; 66% load | yes, as one constant |
| limit on one spike's duration | 117.7 | least share 1.44 to 0.54 Mbit/s | yes |
| small steps at the known capacity; constant first steps; damped rise | 114.3 to 114.5 | up to 1 ms on wandering LTE; `home3` 8 ms | yes |
| spread counts as queue | 113.6 | `home3` 8 ms | no: a window that shrinks in proportion gives T-Mobile 57 / 44, against 57 / 34 |
| long first pauses; two tests for a longer route | 112.2 to 113.0 | least share 0.89; 70 and 78% load, against 83 | yes |
| jitter margin of `Startup` | 112.2 | 10 MB on LTE 1.8 to 2.9 s | yes |
| jitter margin of the target | 110.7 | 40 ms of jitter: 99 to 90% load | only above 7 ms |
| faster loss bound after an overflow | 111.1 | loss bursts: 94 to 97% load | no |
| higher target under 1 Mbit/s | | 0.5 Mbit/s: 45 / 99 to 37 / 92 | no |
| limits on the gain and on `ProbeUp`'s overshoot, certain queue, skipped pauses, jitter in the empty threshold | 111.4 to 112.7 | none beyond noise | yes: not yet removed in the simulator |
| counted rate, burst limit, least loop delay | 111.8 to 112.2 | none | yes: the harness lacks their cases |

The controller and estimator have 164 named constants, against 158: the aim of fewer is missed. A search over 18 of them moved only one beyond noise,
the queue budget beside a call (0.8 to 0.5 ms).

Times and rates stay `f64`. Queue growth, lateness and the distance to the target are signed, and `Duration` panics or saturates on those. A `Rate` type would need a signed time type too,
and operators for both, in formulas that are mostly ratios. `Duration` is used where a time is added to a `Timestamp`.

## Downloads

They are no faster. Each of these also broke the closed-loop test's limit of 50 ms for the first overshoot, so none is in the code:

| change | first 0.1 and 1 MB on fiber (ms, harness) | overshoot (ms) |
| --- | --- | --- |
| none | 191, 418 | under 50 |
| 30 kB in the first round at any gain | 161, 370 | 62 |
| doubling every 120 ms | 189, 372 | 55 |

On LTE with 8 ms of jitter they are up to 130 ms slower than before. The suspect is the corrected serialization time, which jitter raises while few large packets have passed.
The comparison in namespaces was not repeated. Before, on a busy machine, the six times summed to 2.3 s on fiber and 7.0 s on LTE with 25 ms for the call; TCP through
`wireguard-go` had 2.4 and 7.4 s with 35 ms, and was up to twice as fast for a first file of up to 1 MB. Routed TCP and the 150 ms before a tail-loss probe are unchanged.

## Results

Simulated.

| | before | after |
| --- | --- | --- |
| population: load, call, half of Cubic (%) | 99.1, 97.8, 99.9 | 99.3, 99.3, 99.9 |
| `reference-shop`, both directions full | 3.4 ms | 2.7 ms |
| 0.5 Mbit/s at RTTs of 20 and 60 ms | 48 / 90, 46 / 92 | 39 / 98, 33 / 95 |
| one recorded link, median of 11 excerpts | 57.9 / 50 | 56.8 / 46 |
| two recorded links | 15.9 / 52 | 15.8 / 54 |
| `traps/downloads`, fiber (limit 300 ms) | 295 | 299 |

| scenario | seeds 1 to 20 that pass | closest check |
| --- | --- | --- |
| `crash-in-brownout` | 19 | A large shop of seed 15 has 1,342 kbit/s, against 1,500; the cause is not known. Other seeds have at least 1,997. LTE-only shops have at least 819, against 600 |
| `lossy-links` | 19 | Payments of seed 2 have a p99 of 55 ms, against 45; other seeds have 25 to 36. Goodput is at least 86.3%, against 83 |
| `radio-jitter` | 20 | voice 23.6 to 27.2 ms; load at 40 ms of jitter at least 88.8%, against 85 |
| `carrier-throttle`, `realtime-overload`, `slow-lte-voice`, `stacked-queues` | 20 each | |

`traps/thin-senders` passes at full size with its own seed, but its fairness index is only 0.905, against 0.9.

In namespaces, on an overloaded machine and an intermediate build, `carrier-throttle` passed three seeds. `lossy-links` failed two and `realtime-overload` one, with 3 to 15 ms
inside a gateway at p99. In one simultaneous pair under such noise, `lossy-links` had 39% goodput before and 46% after. These runs judge the host, and do not replace runs on an idle one.

## After the merge with the data path's changes

Seeds 1 to 20 of `lossy-links` all pass. Of `crash-in-brownout`, seed 5 now fails and seed 15 passes: all four LTE-only shops miss, the worst with 268 kbit/s,
where other seeds give about 1,000. In its trace, such a shop's queue delay is 4 to 6 ms against a target of 8, and yet its estimate stays under 600 kbit/s.
Its `spike_level` rises from 0.1 to 0.9 in 30 s, as it does in the other traced shops on that carrier. So the spike filter probably takes the shared queue's
variation for an unsteady link, and stops the growth. No change was tried.
