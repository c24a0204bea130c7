# The controller, one change at a time

The rewrite of [fewer-constants](fewer-constants.md) was reverted as a whole. Here each candidate was switched on alone in a scratch build, and seven were kept. "Before" is `42a6254`.
Figures are simulated unless they say otherwise. Each change ran alone on the scenario that shows its fault, and most on population seeds 0 to 299. The full test suite ran after the first three and after
all seven, not after each. The rejected variants are not in history, except where a commit is named.

| change | gain by itself | shops of 300 that miss the load, the call |
| --- | --- | --- |
| before | | 1, 5 |
| `84c6dd5` payment copies do not wait for a shallow buffer | payments on lossy LTE: 79 to 23 ms | not run |
| `fbeac81` slow growth near a known line rate; the rows below include it | a call beside first transfers: 28 to 14 ms | 1, 2 |
| `ff16bb3` pauses do not lower the estimate | LTE on a paused machine: 5 to 15% load before, 29 to 47% after | it has no pauses |
| `c12b2f3` the jitter's bias is independent of the base delay | `radio-jitter`, own seed: 83 to 96% load | 1, 2 |
| `59edb6a` `Startup` counts only delivered packets | the least load of the 300: 43 to 85%, which may be chance; it was kept for the policers of the earlier entry | 0, 2 |
| `7923ac8` so do samples behind a long queue | `overlap` seed 18924: a stall of 3.4 s to 1.0 | 1, 2 |
| `c7ab398` the weight of the backoff on the path with copies is 0.8, not 0.65 | two recorded links: 1 to 4 ms | 1, 2 |

## Payments on lossy links

`lossy-links` had 26 ms for payments on most seeds and 50 on a few, so about 1% of its payments lost a round trip. Two guesses were wrong. The hold-down after a burst of loss on fiber costs nothing:
one such shop has 24 to 27 ms on 24 seeds. And a second repeat gains little. All slow payments were those of the shops with only LTE:

| one shop with 2% loss, 24 seeds | median p99, ms | seeds over 45 ms |
| --- | --- | --- |
| before | 75 | 17 |
| two repeats of payments; of all chunks | 55; 51 | 17; 13 |
| copies need only the credit of their class (**chosen**) | 12 | 4 |
| that, and two repeats of payments; of all chunks | 13; 12 | 3; 2 |

Random loss sometimes passes for congestion, and the buffer then counts as shallow for 15 s. Payments wait until such a buffer is empty, and bulk yields to them. But a copy that could not leave at once
was skipped, and beside an upload none could. The same test skipped the copies through the standby hub. `failover/short-buffer`, whose buffer is really shallow, went from 1.35 s (0.9 to 1.8) to 1.06 (0.7 to 2.1).

## The overshoot of Startup

`Startup` grows quickly up to a lower bound of the line rate, and then risked 25 ms of queue per round. Where the serialization time exceeds its error, that bound is over half of the capacity, so
little remains to find. Medians of the call's p99 in ms over 10 s, with a first upload and download on LTE of 4 and 15 Mbit/s, and of the completion times in `traps/downloads`:

| overshoot | call | fiber, ms | LTE, ms |
| --- | --- | --- | --- |
| 25 ms (before) | 26.9 | 273 | 1,244 |
| 4 ms on every link | 12.1 | 347 | 1,444 |
| in proportion to the line rate's relative error, in three variants | 19.1 to 21.9 | 274 | 1,261 |
| with a known line rate, a third of the distance to it, and at least 6 ms | 14.4, but up to 21.6 | 273 | 1,261 |
| with a known line rate, 6 ms (**chosen**) | 14.0 | 273 | 1,261 |
| the same with 4 ms | 12.4 | 273 | 1,257 |

The chosen rule adds no constant. On six links of 3 to 35 Mbit/s, it lowers the call from 14.7 to 8.6 ms on fiber, from 20.3 to 12.7 at 2 ms of jitter, and from 28.2 to 24.5 at 8 ms. A first megabyte takes 0.5 to 1% longer.
Above 30 Mbit/s nothing changes. `hub-share` itself does not show the fault, because its warm-up covers the start: its 100 shops without fiber have at most 8.4 ms before and 8.3 after.
Such a shop whose greedy transfers start during the measurement went from 22 to 11 ms.

The faster doubling of `2d55b16` was not restored. It gains 11 ms on fiber, and lost more than that on LTE in the earlier entry. So downloads are no faster, and the target of TCP's time stays missed.

## Paused hosts

These runs are in namespaces, on a virtual machine whose hypervisor paused it. Five variants ran at the same time on the same cores, so they had the same pauses; the lab calls all of them void.
Cells are the load in percent of three links of 10 Mbit/s, each beside a call: fiber, and LTE with 8 and with 25 ms of jitter.

| after a pause, `Steady` keeps its estimate | paused for 5% | 14% | 21% | 28% |
| --- | --- | --- | --- | --- |
| never (before) | 53, 37, 37 | 48, 30, 34 | 39, 15, 7 | 22, 9, 5 |
| up to 18 ms over the target (**chosen**) | 58, 45, 58 | 54, 33, 52 | 46, 40, 47 | 34, 29, 41 |
| until the queue has lasted for a round | 56, 46, 58 | 53, 37, 47 | 44, 30, 46 | 35, 16, 41 |
| the same, and such a queue is no spike and does not reset `ProbeUp` | 56, 53, 58 | 55, 41, 46 | 47, 30, 47 | 35, 15, 35 |
| for two rounds, and it is no spike | 57, 42, 57 | 52, 45, 44 | 49, 40, 48 | 33, 22, 44 |

So real processes confirm the rule of [busy-hosts](busy-hosts.md), but half of the capacity is still lost. In one trace, growth after the pauses was as slow as under a rate limit, so the pauses
may also start the overload control. That was not tested.

The rule took `overload-move` to a peak of 1.54 times the mean on its own seed, against 1.5. It was then restricted to senders that wait for the pacer, whose samples the pause lowers, and the table was not repeated.
That scenario has 1.13 to 1.48 on eight seeds with and without the final rule, so it remains near its limit.

## A base delay that was never seen

After the first three changes, `radio-jitter` failed its own seed, and earlier seeds had come near that. The shop had been busy from its first second. A link that keeps the order never shows a busy sender
its least delay, so the base RTT was 73 ms instead of 60, and the jitter 11 ms instead of 25. That halved the correction of the peak's bias. The remainder passed for a queue, and the rate sank to 55% in 15 s.

| remedy | that seed's load, % | its call at up to 10 ms of jitter, ms | least load of one shop on 40 seeds, % |
| --- | --- | --- | --- |
| none | 83.3 | 24.8 | 95.2 |
| jitter may always explain 40% of its amplitude | not run | | 92.0 |
| the target covers jitter from 3 ms, not 7 | 96.1 | 27.3 | 99.5 |
| the bias uses the amplitude that the rises between packets allow (**chosen**) | 96.2 | 26.0 | 98.4 |

## Two recorded links

Medians of the call's p99 in ms, and of the load in percent. All three sets have been used for tuning.

| | short traces | driving uplinks | driving downlinks | one link, driving uplinks |
| --- | --- | --- | --- | --- |
| before | 16.8, 57 | 25.9, 59 | 32.8, 52 | 58.8, 55 |
| half of the allowance for noise at the full spike level, as in `57ec021` | 15.0, 57 | 23.8, 56 | 27.8, 47 | 57.8, 51 |
| a tenth of it | 12.4, 53 | 21.8, 52 | 24.8, 44 | 56.8, 50 |
| a weight of 0.8 for the path with copies (**chosen**) | 14.0, 55 | 24.9, 56 | 28.9, 50 | 58.8, 55 |

On `54828a8` the chosen row reads 14.3, 25.8 and 31.8 ms. So a median moves by 3 ms between builds, the gain on the driving traces is within that noise, and the commit's "under 30 ms on all three sets" did not hold.
The weight costs a single link nothing. No setting gives 25 ms at 50% on the downlinks.

## Not restored

- **The merged detectors.** They had lowered the fairness of `thin-senders`.
- **Three deleted limits**: on the pacer's deficit, on one feedback delay, and on the growth of `ProbeUp`. Together they raised the missed calls from 2 to 4 of 300. That may be chance, but it does not show
  that they cost nothing. The number of constants is unchanged.

The full `thin-senders` had a fairness of 0.84 before, and has 0.93 at `c7ab398` on its own seed and on seed 1. Its call rose from 25 to 29 ms. Neither was traced to one change.
Seed 1974 of the fuzzer's `mixed` family passes before and after. `traps/shared-bottleneck` had over 0.999 on eight seeds before, so nothing was changed for it.

## Results on `54828a8`

The six scenarios for difficult links pass on simulated seeds 1 to 5, and the population on its unused seeds from 600,000. In namespaces, without link-time optimization:

| scenario | result |
| --- | --- |
| `realtime-overload`, `carrier-throttle` | three seeds each pass on five cores. Five earlier runs were void, with the machine paused for 17 to 46% of the time, and had 14 to 50% goodput |
| `crash-in-brownout` | its one run passes on 13 cores: 61 ms |
| `radio-jitter` | **fails** on every seed |

| `radio-jitter` | cores | call at up to 10 ms of jitter, ms (limit 30) | voice inside a shop at p99, ms | paused |
| --- | --- | --- | --- | --- |
| `54828a8`, three runs, one void | 8 | 59 to 70 | 14 to 24 | 1.4 to 3.2% |
| `54828a8`, four runs | 13 | 49 to 55 | 19 to 23 | 1.7 to 2.3% |
| release 0.1.0, development profile, one run | 13 | 57 | 21 | not reported |

That release had 25 ms when it was measured, and fails here as the present code does. So the miss is probably no regression, and the 36 to 51 ms that counted against the reverted controller prove nothing about it.
The excess is time inside the shops' processes. They use 4.5 cores for 650 Mbit/s, 28% of all gateways' samples are in context switches, and no function of theirs stands out. The machine's pauses
of up to 42 ms take over 1% of the time, which alone can set a 99th percentile. Pauses and waits for a core were not separated. On five cores, voice waits 80 ms inside a shop, so the scenario needs more.

The comparison with other tunnels and the link sweeps were not repeated.
