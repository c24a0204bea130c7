# One state and one rank per hub

## Problem

A shop judged a hub by five predicates: healthy, impaired, draining, full, and with room. The choice of the first hub, of the standby, of the
target of a failover and of a voluntary move each combined them in its own way. One result was a wrong move: with all hubs pausing, every shop
left its hub for a standby that paused as much, because only the active hub had just answered.

## Design

`update_states` derives one ordered `HubState` per hub, and nothing else writes it. `compute_rank` orders hubs for the standby, a failover and a voluntary move.
A voluntary move is one row per state of the active hub: the worst state that is worth a move, and its delay.

| option | verdict |
| --- | --- |
| A state `Suspect` | Not built. Suspicion belongs to one uplink of the active hub, and lasts tens of milliseconds. As a state of a standby it would restart the random delay of a return at every pause, so that a shop on a noisy host would never return. |
| Load in the rank | Not built. The standby would change with every burst, and each change is a report to every connector. |

## A hub that pauses

| rule | all hubs pause once a second | one hub pauses once a second | one hub pauses four times a second |
| --- | --- | --- | --- |
| three pauses in 5 s (`68382b9`) | every shop moves | left | left at the third pause |
| over two pauses a second | no move | never left, so calls miss 30 ms | left at the fourth pause |
| three pauses, and four times as many as another hub's newer answer reports (chosen) | no move | left | left one RTT after the third pause |

The hub reports a count that decays over 5 s. A shop of `68382b9` cannot compare, and leaves at the absolute level of about two pauses a second.

## A hub that loses packets

The target is to leave within 1 s. Sessions sampled their loss only every 250 ms, which delayed the start of the paired probe. With a sample every 40 ms
(simulated, seeds 41 to 70; median and maximum in seconds):

| 20% loss from the connectors | before | after |
| --- | --- | --- |
| call and upload | 0.81, 1.03 | 0.64, 0.97 |
| three payments a second | 0.87, 1.19 | 0.81, 1.06 |

For every fault, nine shops in ten now leave within 1 s, and the slowest takes 1.1 s. That tail is chance: the verdict needs five or ten lost probes, and
a shop with few packets first waits for another shop's report.

The hub could start its shops' probes as soon as one of its legs loses packets. That was not built: a connector's overflowing socket looks the same, and the probes of
350 shops would add 70,000 packets a second to that overload. Probes into an overload do harm. While they were allowed on an overloaded
upstream, `traps/split-calls` delivered 90.5 to 97.5% of its calls instead of 97.0 to 98.8% (seeds 5 to 10).
