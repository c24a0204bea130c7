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

**Suspicion copies, and only evidence moves.** This took three steps. Figures are simulated.

| step | rule | gain | cost |
| --- | --- | --- | --- |
| 1 | A path fails 100 ms after its feedback became overdue, instead of 25 ms. | `paused-hosts` passes, with no logged failure. | Where nothing is copied, a real failure is slower: a call on fiber beside metered LTE stalls for 190 ms instead of 110. |
| 2 | Any packet of the peer ends that allowance. A metered uplink takes copies from the old deadline, unless the peer has reported a pause in 10 minutes. | That call stalls for 95 to 104 ms. | Under recorded noise at three times its length, 18 shops still log 12 to 36 failed uplinks and 44 to 120 moves a minute. |
| 3 | Only feedback on another path is evidence. Without it, traffic stays for 0.5 s; the hub's comparison still ends after 100 ms. | No failed uplink and 8 to 16 moves in those runs. | An only uplink refuses senders 0.4 s later. Bulk in `promises/delay-spikes` stalls for up to 0.7 s instead of 0.3. |

Step 2 was a wrong guess about real machines. Their recording shows that most holds are of packets, often in one direction. The peer then
runs and sends, and yet no other path is better. Feedback proves both that the peer runs and that another path works. The peer's timestamps
place it on the silent path's time line, so an answer that was already in flight on a satellite proves nothing.

The first version of step 3 compared only timestamps after the path's newest packet. A path that fails in one direction keeps receiving, so
it never found evidence: `field/one-direction-fails` stalled for 564 ms instead of 294. It now takes 313.

The standby's silence on the same uplink was not built as evidence. Hubs under one cause pause together, and a hub has no standby to ask.

A dead hub and a paused one look alike for 100 ms, so the switch comes about 30 ms later than before. Calls and payments are copied meanwhile, and their
stall is unchanged (`failover/short-stall`: 75 to 87 ms, against 74 to 81). Video and bulk stall for 185 ms instead of 157.

That stall is 39 ms until feedback is overdue, the 100 ms, and about 40 ms until the first new byte arrives. The guess for the last part was that the sender first repeats bytes that
have arrived. It was wrong: keeping the chunks that the silent hub had reported in flight (d00468e) took an upload's stall from 179 to 220 ms, and left a download's at 183
(six seeds, reverted). An earlier switch would leave a hub for a normal pause, so the 28 ms remain.

[hub-choice](hub-choice.md) says when a hub is left for its pauses.

## The six special cases

| where | now |
| --- | --- |
| the selector's shorter hold-down after a failure without loss | removed: the signal names a pause |
| the shop's gap between two runs of its control loop | removed |
| the backlog's longest turn | removed with the backlog |
| the hub's gap between two turns | removed |
| the liveness timeout ignores an RTT over 2.5 s | kept: a released peer still reports its pause as delay |
| the estimator accepts an arrival time that steps back | kept: a released hub still subtracts its socket wait |

## Repeated holds

A run of 4,200 shops on 90 machines after step 3 still logged about 90 failed uplinks in 3 minutes, each for under 70 ms. The replay of its noise on 72 simulated
shops gave 5 in three runs. The likely cause is that holds in quick succession let a single answer pass on one path. A silence that ends with late packets
now counts as a pause, and for 10 minutes the evidence must then last 100 ms longer. The replay gives 1 failure, and a quarter of the moves.
Other changes of the data path lay between the two replays.

## Results

Ranges over seeds 1 to 5 in the simulator, and 1 to 3 in namespaces on eight cores. The namespace runs precede the last changes of the controller and the scheduler.

| scenario | figure | limit | simulated | namespaces |
| --- | --- | --- | --- | --- |
| `paused-hosts` | LTE of shops with fiber | 60 kbit/s | 20 to 38 | 33 to 55 |
| | satellite | 20 kbit/s | 3.6 to 4.2 | 3.5 to 4.5 |
| | failures, moves and warnings in the logs | 0 | 0 on the file's seed | 0 |
| `crash-during-pause` | longest stall of payments and voice | 2 s | 1.70 to 1.72 | 1.72 to 1.74 |
| | of any flow | 3 s | 1.92 to 2.03 | 1.89 to 1.98 |

On three cores, `paused-hosts` fails in namespaces: the gateways take 1.8 cores, the lab takes most of the rest, and the shops wait for up to 0.8 s. Their video and bulk then
spill to LTE and satellite. Half of the shops pass there.

## Limits

- A sender that is paused between stamping a batch and sending it reports nothing about that batch, and its peers see one delay spike.
- In namespaces, a few shops per run of `paused-hosts` showed their loss-free fiber as `lossy` for 5 s. That has ended, probably with db7a30b: none of 384 samples of
  `status` in three runs shows it. Those runs were void, on a host that paused the lab too.
- Both runners stop the process, so the kernel's timestamps stay valid. Only a unit test covers the late timestamps of a paused virtual machine.

## Chains of timeouts

| chain | `68382b9` | now |
| --- | --- | --- |
| the search for a hub that reaches a connector, with 24 hubs | 200 ms per hub: 4.4 s, and then 10 s per hub | rounds of 2, 8 and 32 hubs: all are dialled after 0.6 s |
| dialling when no hub answers | two hubs per 250 ms | twice as many in each round |
| the restart of a subflow on satellite | 8 RTTs: 4.8 s | 2 s |
| its replacement | 2.8 s and 8 RTTs | 2 s, also on satellite; the new handshake then takes 2 RTTs |
| the replacement of a handshake, whose packets are repeated meanwhile | not measured | 2 s or 5 RTTs: 3 s on satellite |
