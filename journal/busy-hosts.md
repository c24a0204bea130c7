# Links that stay half empty on a busy host

This continues `host-pauses.md`. "Before" is `f490a2a`.

## Problem

`radio-jitter`, `lossy-links` and `realtime-overload` passed in the simulator, and failed in namespaces on a machine that was also compiling. Was it the host or the product?

It was both. Real-time priority and cores of their own did not protect the gateways, because the hypervisor took the time: a `SCHED_FIFO` thread that only slept lost 36% of 15 s.
No call keeps 30 ms there, and the lab calls such runs void. But the loss of load was out of proportion:

| run in namespaces | the machine was paused for | result |
| --- | --- | --- |
| `radio-jitter`, seed 2 | 11% of the time | 4% load at 40 ms of jitter, 35% at 10 ms |
| `lossy-links`, seed 1 | 26% | 31% goodput |
| `realtime-overload`, seed 1 | 29% | 4.8 of 20 Mbit/s |

## Causes

**The correction of arrival times hid the jitter.** Packets that had waited for a pause got at most the delay of the one packet before it. Their report had a low maximum, and the sender
takes the lowest maximum of 7 s as the jitter. In one trace it fell from 21.5 to 15.9 ms. The difference passed for a queue, and the rate fell from 19 to 1.6 Mbit/s.
This fault came with the correction, so no release has it.

**Each pause lowered the estimate, at any load.** The link idles during the pause, and the burst after it makes a short queue. So `Steady` saw a queue together with a low sample. The matching high sample came
when the queue had drained, and `ProbeUp` limits samples to the sending rate.

## Options

Simulated, with the pauses that the `realtime-overload` run recorded. The senders run for 71% of the time. Cells are the load in percent of fiber, and of LTE with 10 and with 40 ms of jitter, each beside a call;
means of three seeds, or two in the last two rows. The simulator keeps the kernel's timestamps valid, so a scratch build also stamped packets when they were read, as a paused virtual machine does.

| rule | valid timestamps | late timestamps |
| --- | --- | --- |
| before | 73, 55, 19 | 66, 37, 13 |
| no correction once a timestamp shows that the kernel ran | 73, 73, 79 | does not apply |
| the limit is the greatest delay of two report intervals (**chosen**; all rows below include it) | 73, 73, 79 | 63, 38, 53 |
| pauses count from 3 ms instead of 10 | | 65, 44, 61 |
| a low sample's weight is the fourth power of sending rate / estimate | | 70, 48, 66 |
| the estimate is restored if a queue ends within one round | | 67, 45, 65 |
| both of those | | 71, 56, 72 |
| `Steady` keeps its estimate while reports follow a pause, up to 18 ms over the target (**chosen**) | | 72, 74, 78 |
| the same up to 30 ms, and such queues are no spikes | | 72, 75, 85 |

The two general rules also act without pauses. Together they raised the missed calls of the population's 100 hardest shops from 9 to 15. The chosen rule changes nothing on a quiet host.
The last row would let a host that pauses all the time keep 30 ms more queue on a shared upstream. The rejected rows were switches in a scratch build, and are not in history.

A pause under 10 ms is still noise to the controller.

## Results in namespaces

The gains above are simulated, and real processes did not confirm them: no two runs had the same noise, and old and new builds did not alternate. With the machine paused for up to 1.1% of the time, `realtime-overload` passed three seeds
and `carrier-throttle` two. `lossy-links` missed its goodput by about a point on two. With pauses of 16 to 54%, load still collapsed, to 1 to 3% at 25 to 40 ms of jitter. `radio-jitter` had 22 to 63% there with pauses of 2.5 to 5%.
In all of those void runs the link emulator was 12 ms late or more, which is real delay to a gateway, and which the simulator's replay lacks.
