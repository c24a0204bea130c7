# Hosts that pause

## Problem

Hubs run on virtual machines, and shop boxes are small. Both stop for 20 to 100 ms at times. A run of 4,200 shops logged hundreds
of false `uplink failed` and `traffic moved` events. Two scenarios reproduce that in the simulator:

| scenario | release `68382b9` | cause |
| --- | --- | --- |
| `paused-hosts` | 335 kbit/s on the LTE of shops with healthy fiber; 27 failed uplinks, 104 moves, 18 changes of hub | A pause counted as delay, as a stall of the path, and from about 50 ms as its failure. |
| `crash-during-pause` | a stall of 3.7 s | The shop took its own 1.5 s for the RTT, and so waited that long again for the dead hub. |

## Design

**The event loop measures the pause.** It is the lateness of the loop's timer, or the length of one step, from 10 ms.
`Gateway::handle_pause` then moves the deadlines of paths, hub comparisons and probes, and the silence of connectors.

**The paused receiver corrects its own arrival times.** A packet that was due during the pause gets its predecessor's delay.

| option | verdict |
| --- | --- |
| The kernel's receive timestamps alone | They cover a stopped process. A paused virtual machine takes them when it resumes. |
| Flag the report, and let the sender discard it | Not built. A host that pauses all the time would give the controller no samples, and a released peer ignores the flag. |
| Correct the arrival time, by at most the pause and one feedback interval | Chosen. A lasting rise of the delay still shows, and released peers get clean reports too. |

**Feedback says how late it is.** The sender then knows that the silence was the peer's. It counts no stall, starts no hold-down and
does not lengthen the next timeout. The same holds for the queue that the burst after a pause builds.

**Suspicion copies, and failure moves.** A path fails 100 ms after its feedback became overdue, instead of about 25 ms. Calls and payments are
copied from the first instant, so they do not wait for that.

| evidence for a failure | verdict |
| --- | --- |
| The standby is silent on the same uplink too | Not built. Hubs on one host, or under one cause, pause together, and a hub has no standby to ask about its shop. |
| The peer answers on another uplink | Not built. With fiber and LTE it gains 40 ms in just the case that copies cover. With satellite or a metered uplink it gains nothing. |
| The silence outlasts a normal pause | Chosen. It is one rule for uplinks and legs, at both ends. |

The cost is borne by what is not copied: video, bulk, and shops whose second uplink is metered or too slow for calls. They move about 70 ms later.

**A hub is left only for frequent pauses.** Three stalls in 5 s used to move its shops, which one pause a second reaches on every hub.
It now takes more than two a second. The hub has a timer every 10 ms for this, and no longer relies on the pings of its legs.

## The six special cases

| where | now |
| --- | --- |
| the selector's shorter hold-down after a failure without loss | removed: the signal names a pause |
| the shop's gap between two runs of its control loop | removed |
| the backlog's longest turn | removed |
| the hub's gap between two turns | removed |
| the liveness timeout ignores an RTT over 2.5 s | kept: a released peer still reports its pause as delay |
| the estimator accepts an arrival time that steps back | kept: a released hub still subtracts its socket wait |

## Results

Simulated, range over each file's seed and seeds 1 to 5.

| scenario | figure | limit | result |
| --- | --- | --- | --- |
| `paused-hosts` | LTE of shops with fiber | 60 kbit/s | 23 to 45 |
| | satellite | 20 kbit/s | 3.4 to 4.1 |
| | failures, moves and warnings in the logs | 0 | 0 |
| `crash-during-pause` | longest stall of payments and voice | 2 s | 1.70 to 1.72 |
| | of any flow | 3 s | 1.90 to 2.23 |

## Limits

A sender that is paused between stamping a batch and sending it reports nothing about that batch, and its peers see one delay spike.
