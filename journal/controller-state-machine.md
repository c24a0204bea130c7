# The controller as a state machine

This entry supersedes `rate-controller.md`, `cruise.md`, `jitter-and-loss.md` and `thin-senders.md`, and the parts of `noisy-hosts.md` on caution.
`feedback-window.md` continues it, and supersedes its window and its misses.

## Problem

The controller of `5796d34` had 14 implicit modes and seven writers of its estimate. Simulated, it loaded 0.6% of a link with 40 ms of jitter,
left a shop with a call 93 kbit/s of a shared upstream, and fell to 10% goodput when one of two links was throttled.

## Method

The simulator costs about 10 us per packet, which is too slow for a search. A scratch harness (not kept) compiled the real estimator, controller and pacer against a
packet-level link without QUIC, and ran about 100 cases in under 1 CPU-s: steady, jittery, lossy, policed, wandering, recorded and shared links. Its *cost* is
a sum of soft penalties for delay, load, loss and unfairness; differences under 1 are noise. Constants were searched by random antithetic perturbations, with new seeds in every
step, and then rounded. Those without another origin in their comment come from that search. It included the traces `home3`, `starlink` and T-Mobile up, and links
modelled on the acceptance scenarios, so those are no independent evidence. The population's seeds from 200,000 and the other three traces are.

"Harness" figures are one-way p99 delay in ms / load in percent, as means of six seeds. All others are from `lab sim`, one seed each.

## Three laws

All share the model, states and bounds. Each alternative had 45 s of search of its own; the chosen law had several minutes, which favours it.

| harness case | rate with a correction (chosen) | window, counted rate (`00f017a`) | sawtooth (`39d17a6`) |
| --- | --- | --- | --- |
| 20 Mbit/s, 60 ms | 2.0 / 99.9 | 2.0 / 99.9 | 2.0 / 99.8 |
| 25 ms of jitter | 27.9 / 99.6 | 29.7 / 99.9 | 30.3 / 99.3 |
| wandering LTE | 13.4 / 99.2 | 14.6 / 99.0 | 20.3 / 98.4 |
| satellite (link queue) | 23 / 99.7 | 45 / 99.7 | 39 / 99.5 |
| 5% loss | 3.2 / 97.5 | 6.3 / 94.8 | 4.7 / 95.8 |
| `home3` | 22.3 / 68.9 | 24.3 / 68.5 | 25.3 / 70.6 |
| 103 shops at 200 kbit/s, Jain index | 0.97 | 0.82 | 0.82 |
| cost | 30.6 | 34.4 | 50.5 |

The search drove the sawtooth's decrease to 0.7%, so that it too just follows the delivery rate. The main difference is the sample: the pacer's rate
less the queue's growth is exact with one packet per report, and is blind to random loss. That removed the old mode for thin senders.

## Jitter

With in-order delivery, a report's minimum delay rises with the packet rate, and its maximum does not. So the queue is the lesser of the minimum and of
the maximum less its value with an empty queue. That alone took 40 ms of jitter to 97% load in the harness. What failed:

| attempt | result |
| --- | --- |
| keep the lowest maximum for 5 s, whatever the rate was | A value from a low rate is too low: 10 ms of jitter held a 100 Mbit/s link at 15 for 6 s. Windows now also end when the rate grows by 30%. |
| instead raise old values by 10% at each such growth | 70% load on that link, against 99.8% |
| take no rise between packets over 40 ms apart for jitter | Faster shops measured 6 ms of jitter in a shared queue and slower ones none: Jain index 0.84, against 0.95 |
| give the whole jitter to liveness timeouts and to the selector's congestion test | `split-calls` delivered 92%, against 97% |

## Each mechanism removed alone

From a cost of 36.7, early in the work:

| removed | cost | largest effect | kept |
| --- | --- | --- | --- |
| damped rise on unsteady links | 40.8 | `home3` 27 to 37 ms | yes |
| faster fall behind a long queue | 39.8 | throttled link 14 to 128 ms | yes |
| spread counts as queue | 38.5 | `home3` 27 to 31 ms | yes |
| jitter margin in the target | 37.8 | wandering LTE 14.3 to 15.0 ms | yes |
| smaller window; small steps at the known capacity | 37.3; 37.2 | `home3` 2 ms; 1.5 ms | yes |
| filter of three packets | 37.2 | thin senders 3 ms | yes |
| slower growth on unsteady links; peaks count as spikes | 36.7; 36.5 | none | no |
| growth while the queue stays under the target | 36.5 | none | no |
| a limit on the jitter floor; a gain under 1 after a pause | 35.7 each | none | no |

A cruise under the estimate, sized by the link's variation, gained at most 0.4 ms on wandering LTE for 1.5 points of load. A spike threshold that falls with the jitter gained
0.1 ms, and cost `starlink` 7 points. Neither is in the code. Without a cruise, `reference-shop` has 1.9 ms.

## Faults that only the simulator showed

| symptom | cause | change | before, after |
| --- | --- | --- | --- |
| shop with a call starved | its target grew as its rate fell, so the others' queue never looked like theirs | cap that target; count evidence per round (`sharing.rs`) | 94, 1,053 kbit/s |
| wandering link taken for shared | a falling capacity also keeps the queue up | never above half of the line rate | 34.4, 28.8 ms |
| full buffer for 28 s after a brownout | a ramp of 1 s passed for foreign traffic | test for longer than a ramp; pause for the whole queue in `Competing` | gone |
| throttled link stalls a flow | 4 s of its data waited there | send it again on another path; let the estimate fall faster | 4.8, 0.6 s |
| unfair thin senders | a higher target on unsteady links differed by shop | larger steps instead | Jain 0.5, 0.98 (reduced copies) |
| the same at 2,000 shops | a change of hub hid the queue | `hidden_queue.rs` | 0.82, 0.97 |
| slow download after idle time | noise lowered the idle estimate | only a queue of over 30 ms does | 3.2, 1.9 s |
| policer loses voice | the cut used the last rate, stayed above the policer, and the loss passed for random | use the mean rate of the lossy reports | 99.0, 99.9% |
| calls left a queue that was draining (`herding`) | the selector decided at 0.4 s, and the queue was gone at 0.6 s | no move while it falls | 22.7, 4.6 ms |
| policed links abandoned (seeds from 100,000; the report uses 200,000) | after start-up, a cut by half was too little, and 30% loss passed for random | cut further; learn no random loss after a large cut | 17 of 1,000 shops, none |
| oscillation where small packets bypass the queue | 8 ms of queue were invisible, and reordering counted as loss | 2 ms; ignore such loss | 47 ms, under 30 |

## Start-up is a trade-off

| `Startup` | first 10 MB on 300 Mbit/s | voice in `overload-move` |
| --- | --- | --- |
| gain 2.5 up to the line rate | 533 ms | 64 ms |
| doubling at most every 80 ms | 673 ms | 60 ms |
| every 160 ms | 948 ms | 15 ms |
| that, but faster above 10 Mbit/s (close to the choice) | 748 ms | 16 ms |

Many shops that start together overshoot a hub in both directions, and the promise ranks above completion time. For the same reason an idle path restarts slowly
for 30 s after an overload: `overload-hub` had 44 to 55 ms without that, and 31 with it. Routed TCP without a call reached 20 Mbit/s after 2 s with both controllers, and
after 0.5 to 1 s with a gain of 8 (namespaces, busy machine, three runs each).

## Misses

- `crash-in-brownout`, seed 3: the least shares are 488 and 1,255 kbit/s, against 600 and 1,500. Seeds 1, 2, 4 and 5 pass. Voice copies give all LTE paths the tight target,
  whose fairness term is half as strong, and the shares need 30 s to converge.
- `radio-jitter` in namespaces, on eight cores of a busy machine (one run): the least loads are 80 and 74%, against 90 and 85. Without its ten rural shops they are 98 and 95%,
  which suggests contention for the cores. The cause is not confirmed.
- `crash-in-brownout` on the same cores (one run): stalls are 167 ms, but the least shares are 108 and 1,105 kbit/s, and one shop's call has 93% delivered. The cause is not known.
  One suspect is the 22 ms that a data-centre limit adds to the targets of only some sessions.
- Shop 4 of the population has 30.2 ms, so the unit test of the first eight shops fails.
- 0.5 Mbit/s beside a call: 47 ms at 91% load, against 34 ms at 76% before. With a lower target it had 34 to 44 ms at 42%.
- One recorded link, median of seven parts of traces: 56.8 ms at 53.0% load, against 53.8 ms at 52.3% for `5796d34`. Two links: 11.9 ms at 64%.
- The population's calls: a capacity that falls at a handover queues what is in flight. Only spare capacity or a prediction of the handover would help; neither was built.

## Departures from the design review

- The move was not landed with identical histories first: little of the old code survived.
- There are more constants than before, not fewer. The states are five, but the detectors of foreign queues keep small state machines of their own.
- Times and rates stay `f64`, with units stated per module. Most formulas have signed differences and ratios, which `Duration` does not hold.
