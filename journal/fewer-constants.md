# One estimator of external delay, and fewer constants

This continues `route-or-queue.md`. "Before" is `f490a2a`. All figures are simulated.

## Method

A scratch build read each constant from the environment, so a mechanism could be switched off without compiling. The *hard shops* are the 100 of population seeds 0 to 1,499 that were near a limit; before, 4 missed
the load and 9 the call's limit. Any change moves those counts by about 3. Shared queues were judged on ten scenarios with one to four seeds, among them a quarter of `crash-in-brownout` and a tenth of `thin-senders`.

## The merge

`sharing.rs`, `hidden_queue.rs` and `cross_traffic.rs` are now `external_delay.rs`. They had three tolerances around the target (1.3, 1.3 and 1.4), three waits for a response and two records of the latest `ProbeRtt`.
There is one of each now, and 16 constants instead of 27. The estimator still names three owners, because they need different responses: an equal target, a rate floor, or neither.

| removed or merged | largest effect | kept |
| --- | --- | --- |
| the weight of contrary rounds; the separate tolerances and waits | none | no |
| the greater rate cut before a long delay counts | calls on a slow rise of the RTT: 96.9 to 98.4% delivered. The least share in `cross-traffic`: 6.1 to 5.5 Mbit/s, where 4.5 are needed | no |
| the separate limits on growth in `Startup` and `ProbeUp`, on the pacer's deficit, on one feedback delay, on a spike's report and on the empty threshold | none | no |
| the rounds of constant delay that end `Competing` | none | merged with those that skip `ProbeRtt` |
| skipped `ProbeRtt` | `base-rtt-change`: 81.5 to 79.0% goodput | yes |
| the fast test for a slightly longer route; its gain | the same: 73.1; 78.5% | yes |
| shops keep at most twice the queue that `ProbeRtt` emptied | none without the whole rule, but 74.5% with a fixed 45 ms | yes |
| a starved sender accepts a long remainder | `cross-traffic-both-ways` fails one of four seeds | merged with the rate floor |
| the counted rate's 85%; the jitter allowance of a round | calls under a rising RTT: 79; 88% on the worst seed | yes |
| larger steps on an unsteady link without a call | recorded LTE: 92 to 81% load | yes |
| the lower target on a shop's own link | 18 missed calls | yes |
| the overshoot limit of `ProbeUp`; its filter | 12 missed calls each | yes |
| the loss bound's least round; its threshold for random loss | 10% loss: 76 to 69; 70% goodput | yes |
| its least cut and its end; the least margin of the window | none | yes: a value of zero could never grow again |

`proxy/congestion/` lost 25 of its 131 constants. Work on overload and on held packets added seven, so it has 113, and the aim of under 100 is missed.

The one-way stream had two definitions, in the delayed read and in the coalescer. The flow table now has the only one. Both effects stay: one saves the sender's reads and the other the receiver's packets,
and each was measured alone (`connector-cost.md`, rows E and K). CPU time was not measured again.

## Faults that the work exposed

| fault | change | effect |
| --- | --- | --- |
| After `ProbeRtt`, a shop with a call waits for the others to rebuild their queue. Its own yielding kept that queue just under the threshold, and it lost half of its share | the threshold is lower by the tolerance during that wait | share in the closed-loop test, on five phases: 39 to 46% before, 48 to 49% after |
| `Startup` counted the packets that a policer dropped, and reached 45 Mbit/s on one of about 2 | its samples exclude lost packets | with the next row, four shops that had 7 to 16% load have 99.6% on average |
| The average of that loss crossed the threshold of heavy loss a second after the loss had ended | heavy loss needs a loss in the latest report | by itself, it fixes seed 1433 but not 2085 |

One fix lost. A fast shop's target of 0.8 ms can be under its LTE's noise, which keeps resetting the growth. `7e02360` let the threshold of an
empty queue exceed the target, and took seed 246 from 50% to over 85% load. But shops then grew whatever their target was, and only targets equalize shares. `base-delay-behind-a-queue` failed its
own seed, and 2 or 3 of 21 instead of none. A longer `ProbeRtt` passed that seed but still failed two others. The commit is reverted.

## The first download

Mean completion time in `traps/downloads` in ms, over three seeds. A quarter of its files are first ones.

| start | fiber | LTE | verdict |
| --- | --- | --- | --- |
| before | 272 | 1,245 | |
| the window of RFC 6928 (`4b3f97c`) | 286 | 1,234 | reverted |
| no limit on the doubling time | 261 | 1,228 | it queues 63 ms beside a call, against a limit of 50 |
| under the line rate, a round may queue 40 ms, and grows by at least 50% | 261 | 1,247 | 54 ms |
| 30 ms, and at least 40% (**chosen**) | 261 | 1,273 | at most 49 ms on 11 rates at an RTT of 60 ms |

The limit on the doubling time had protected hubs and connectors from shops that start together. Since urgent packets bypass bulk and the limiter no longer winds up, `overload-connector` (four seeds), `overload-hub` and
`overload-move` have the same figures without it. TCP stays faster for a small first file, because it doubles whatever that does to a call.

## Recorded LTE

The allowance of 2 ms for noise had cost one link 2 to 7 ms. Medians of the call's p99 in ms, and of the load in percent:

| allowance at the full spike level | one link, short traces | two links, driving uplinks | two links, half of the driving downlinks |
| --- | --- | --- | --- |
| 2 ms (before) | 60.8, 54 | 26.4, 59 | 29.9, 50 |
| 1 ms (**chosen**) | 56.4, 51 | 25.0, 57 | 28.8, 47 |
| none | 55.9, 50 | 23.4, 53 | 24.8, 43 |

Eight other settings of the window, the damped rise, the copy's weight and the filters all lay on or behind this curve. On the driving downlinks, none gives 25 ms at 50%.

## Results

The population's seeds from 500,000 were run once: 99.8% meet the load and 99.6% the call's limit. Both shops that miss the load have policed fiber, so that fault is rarer but not gone.
Of the six scenarios for difficult links, 29 of 30 runs pass on seeds 1 to 5; `lossy-links` has 49.6 ms for payments on seed 5.

`traps/thin-senders` was run at full size only afterwards, and fails: its fairness index is 0.76, against 0.9. It had 0.89 before, and 0.68 just after the merge, so the merge made it worse (one run each).
The faster `Startup` was the first suspect, but the index is 0.39 without it. The untested suspect is the smaller rate cut before a long delay counts (`PROBE_EXCESS_ROUNDS`, 0.4 instead of 1).
A tenth of the scenario has 0.98 to 0.99 before and after, so it was no substitute for the full size.

## Reverted

The controller changes from `57ec021` to `706b801` are reverted, among them the rule of [busy hosts](busy-hosts.md) that samples after a pause do not lower the estimate. Beside the
failover changes of `60a2c36`, `shared-bottleneck` had a fairness of 0.935 against 0.95, and a path stayed at its minimum rate after its uplink was replaced by one of 600 ms. Both pass
after the revert. The full `thin-senders` had fallen from 0.89 to 0.76, and real runs of `radio-jitter` added 36 to 51 ms to voice, where `68382b9` adds 25. Neither was measured again.
Which change caused which fault is not known, so [single-changes](single-changes.md) tries them one at a time. The corrected arrival times (`0c8a651`) and the one definition of a one-way stream stay.
