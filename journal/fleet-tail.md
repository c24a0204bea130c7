# The tail of the full-size run

## Problem

On shared virtual machines, 4,200 shops changed their hub 13,900 times where faults forced 1,500, and 38,166 times with cells. The median shop
had 87% and then 46% of its goodput. Shops reported failed payments that the checker did not see. The simulator showed none of it: with the run's own
`noise.csv`, it had 99.8% and 4 hub changes in 60 shops.

## Reproduction

Three lab processes with one cell of 20 shops each ran `fleet-wide` without faults, on eight cores of one machine. Each thread of a cell was assigned to one of eight
groups of the cgroup freezer, which stood for its cores. A group froze for 10 to 600 ms (Pareto, shape 1.4), and 30% of the frozen time was the whole cell's.
Real-time hogs would not do: the kernel moves threads away from them, and a guest cannot do that with a paused core.

Namespaces on one busy machine, development builds, 40 s, one run each. Goodput is that of half of the shops, of 90% and of the last.

| frozen time of the three cells | build | hub changes | goodput, % | payload of 557 Mbit/s |
| --- | --- | --- | --- | --- |
| 5, 20, 40% | before | 369, and one hub carried 95% | 73, 23, 12 | 338 |
| | after | 3 | 97, 89, 64 | 529 |
| 20% each | before | 352 | 76, 41, 17 | 343 |
| | only the changes for hubs | 2 | 66, 50, 28 | 339 |
| | after | 10 | 98, 88, 84 | 533 |

So the two problems were independent. The guess that the hub changes caused the loss of goodput was wrong here.

## What the simulator lacked

Simulated, 60 shops, the same distribution of pauses at 20%, with the changes for hubs:

| replay | goodput, % |
| --- | --- |
| pauses of the gateways, as before | 99, 97, 94 |
| also those of the link emulator, which no gateway can measure | 93, 84, 65 |
| also CPU time (`cpu_speed` 0.25), so that a backlog takes time to drain | 63, 42, 31 |

The emulator now records its own delays. The recording is the union of its threads, and the replay applies it to every hop, so it overstates them.

The last row also had an artefact. Held packets arrived at one instant, so an urgent one that overtook the others made them count as lost, up to 90% of a report. The
leg's limiter took that for a policer, and then raised its limits by only 30% a second. The full-size run logged 65 such policers, where no packet was lost between
the machines. Their cause was not traced; most fell into the storm of lookups that filled the connectors' sockets. Loss beside a queue, of the leg or of the far worker, no longer
counts. The same false verdict made `short-leg-buffer` vary from 2,510 to 3,540 kbit/s by seed; it now has 3,610 to 3,680 on five.

## Hub changes

| cause | change |
| --- | --- |
| A silence of 100 ms beyond the timeout failed a hub or a leg. | A path's allowance is 12 times its longest recent pause, up to 0.95 s. |
| A hub with two stalls a second was left without a comparison, for whichever hub had just been quiet. | That level is gone. The count must be four times the peaks of the shop and the standby. |
| An echo that was 60 ms late counted as a lost probe. | Echoes get the path's allowance. |
| Any pause of the preferred hub or of its leg restarted the return's delay of 10 to 55 s, so shops never returned. | The time survives 2 s. |
| MTU probes timed out during a silence. | None leaves while feedback is overdue. |

| option for the allowance | verdict |
| --- | --- |
| Always 1 s | Not built. Video and bulk would stall for 1 s instead of 0.19 s in every hub crash, also on quiet hosts. |
| Change at once, and return when the hub answers | Not built. It doubles the changes. |
| The longest pause so far, without a factor | Not built. With a heavy tail, every new record moves a whole cell. |
| **12 times the longest** | The first long pause of a path without any history still moves its shop. Those are the changes that remain above. |

The limit of 0.95 s comes from the copies through the standby, which last 1 s. They are why the delay costs calls and payments nothing:
`failover/short-stall-after-pauses` has 74 ms. Video and bulk stall there for 1.0 s, and the routes around a frozen connector can move as much later.

## Goodput

A trace of real processes showed the estimate of an empty fiber fall from 1,023 to 250 kB/s in one report, and take 1.5 s to return, about once a second. The report
covered a pause, so its delivery rate was near zero. And 250 kB/s is the bound for 30 s after a rate limit, which the backlog of some earlier pause had started.

Simulated, 20 shops on one hub with `cpu_speed` 0.5, pauses of 20% with the emulator's, one seed. Each row removes one change.

| | goodput, % | payload of 186 Mbit/s |
| --- | --- | --- |
| before, but with the artefact above | 80, 71, 65 | 152 |
| all changes | 96, 90, 78 | 171 |
| but the bound after a limit follows one round's delivery rate, not also that of 64 | 83, 75, 68 | 152 |
| but the backlog of a pause starts and lowers limits | 90, 86, 80 | 171 |
| but a wired path yields to frequent spikes, as a radio link does | 92, 80, 66 | 164 |
| but a queue lowers the estimate from its first report, not its fourth | 95, 87, 79 | 171 |

The last change replaces the floor of a quarter of the peak ([recorded-noise](recorded-noise.md#the-collapse-of-the-estimate)). It gains little payload, and shortens the longest stall from 2.5 to 1.8 s.
With pauses of at most 25 ms for 3% of the time, voice is unchanged: 26.6 ms, and 27.6 against 27.1 beside a greedy upload.

Tried without a gain, and not committed: a window that covers 50 or 120 ms more; no cut of the window for a late report; larger steps of `ProbeUp` beside a call; twice the
time and size for a pause's backlog.

The allowance had a side effect, which `record-21` showed in 2 of 11 runs. The path to a shop that runs every 0.6 s used to fail in each pause, which discarded its samples. Now it stayed up,
the shop's correction of its arrival times hid the link's queue, and the rate grew until the buffer overflowed. A report that spans over 0.3 s of a pause is now no sample
(`overload/throttled-shop`: a stall of 0.6 s instead of 1.8).

**99% is missed** at 20%. A sender's window stops it during every pause of the shop, the link and the hub, and the shops there use over 80% of their fiber.
At 8%, the simulation has 99.2, 96 and 89%.

## Failed payments

The lab's persistent till sent its stream header when it connected, and got no answer before its first payment. That is over 10 s later in a fifth of the tills. The shop was
right by its rules, and the server now answers the header with one byte. Sending the header with the first request was tried first; the stall metric counts from the opening.

## Slow connectors

The detector was not at fault. At full size, the hub of the worst connector called it slow for 30 of 35 s. But all flows of `fleet-wide` last for the whole run, and an open
connection cannot move. With payments on new connections and one of three cells frozen for half of the time, its connector's new flows fell from 63 to 18 a second within 20 s
(namespaces). The rest are of shops on that cell's hub, to which all legs are equally late.

## A route that was 77 ms too long

It recurred in one of three runs in namespaces. After a site's loss, shops dial all hubs. A distant one still took the dead connector for alive, and marked its answer as unverified.
But a new tunnel counted the time of its dial as that of a verified answer, so the shop moved there until its home site changed.
A new tunnel now asks again. A first version did so after every unverified answer, and failed seed 5001 of the fuzzer `overlap`, on a satellite link, with 3.2 s instead of 2.1.

## At full size

One run each on 60 machines, all void. Their hosts withheld about 10%, 22% and 20% of the cores. The first two had a storm in the warm-up, which came from the pool and not
from these mechanisms, and in which hubs carried a fifth of the load. None has the last change below.

| | before | with these changes | also without the storm |
| --- | --- | --- | --- |
| hub changes; forced | 38,166; 1,646 | 7,573; 1,689 | 3,201; 1,603 |
| "does not reach a connector" | 31,529 | 2,263 | 0 |
| "loses packets or stalls" | 4,051 | 1,643 | 806 |
| goodput of the median shop, before the site's loss; after it | 46 to 72%; 66% | 48 to 51%; 42% | 98 to 99%; 69% |
| goodput of 90% of the shops, before that loss | 10 to 23% | 5 to 11% | 30 to 41% |

**Both targets are missed,** and the last run had stalls of 6.3 s. Stalls and their returns are its whole excess of hub changes: shops left their own cell's hub, although their connector
shared its machine. A hosted shop does not see the first 30 ms of its own pauses, so its count did not stop that. The hub now subtracts four times the stalls of the shop's leg from the count that it reports
(`failover/stalling-cell`: no change instead of 8).

In namespaces, with one of three cells frozen for half of the time, that gave 3 hub changes instead of 37. But the tail's goodput was 63 and 29% instead of 77 and 61%, and the longest stall
3.6 s instead of 2.5. That is one run each, of builds that differ in other commits too, so staying may have a cost.

With 199 shops on one overloaded connector, ignoring the backlog of pauses costs nothing: 1,686 and 1,707 Mbit/s, against 1,553 and 1,477 without it (namespaces).

## Present counts of stalls, not their peaks

The comparison first used each count's peak of the last minute. An independent test then found that one pause of a shop, of 50 ms, kept it for 18 s on a hub that froze
for 250 ms every 1.75 s, instead of 0.4 s. That breaks the promise to leave such a hub, so the comparison uses present counts again, which decay in 5 s. The figures
above are with peaks, which `45766664` has.

## A sawtooth that passed for a route

After these changes, `traps/cross-traffic-both-ways` gave 1,153 kbit/s on its own seed, against a limit of 2,000. A trace showed the Cubic flows' queue fall from 98 to 82 ms
every 1.7 s. But the detector measured falls from the ignored delay, 83 ms, and took the rest for the sender's own queue. A threshold of 5% instead of 8% gave 1,862, and was not kept.

A fall within one round now counts too, if the sender is under an eighth of its uncontended rate, and neither a pause nor its own lower rate explains the fall.
Of 16 seeds (simulated), 13 are unchanged within 3 kbit/s. The others went from 1,153 to 2,540, from 1,974 to 3,134, and from 2,240 to **1,984**, so one seed is still under the limit.

## Open

- A connector that has once been saturated can stay in a cycle: a wait of 0.1 s resets video to its minimum every 1.7 s. With 40 shops of the fleet's mix and `cpu_speed` 0.2, it then carries
  about 100 Mbit/s instead of 200 (simulated). The code before these changes did so on four of six seeds, and this code on all six.

- A frozen site still costs new connections 2.2 s: the pool waits 1 s to tell it from a pause, the routes 0.5 s, and the SYN for its next retransmission. Leases replace that wait.
- A shop with little traffic learns of its hub's pauses only when one hits a packet, so the first long one can move it to another site for up to a minute: up to 5 of 12
  simulated shops at 8%. The first guess was an inflated first RTT sample, but 0.3 s more of samples changed nothing.
- A hub on a slow host can call a healthy connector slow, because its unused legs are rarely sampled and so look better.
