# Redundancy that follows need

## Problem

A call lost what its link lost: 3% in `lossy-links`, where payments also had 92 ms added. Copies on LTE do not help there, because
they arrive after the next datagram on fiber, and the order promise drops them (`voice-duplication.md`). On two recorded LTE links,
copies began only after 75 ms of queue or overdue feedback, which is after the harm. All figures are simulated.

## Options for loss

| option | verdict |
| --- | --- |
| Parity over several datagrams | Not built. A repair waits for the end of its group, 20 ms for each member, and the order promise makes the others wait too. |
| The receiver waits for a copy when it sees a gap | Not built. It delays a datagram that has arrived, also when no copy will come. |
| Move the call to the clean LTE link | Rejected below about 11% loss. It adds 40 ms. |
| A repeat in its own packet after 5 ms | Chosen for random loss. |
| A second repeat in the packet of the next datagram | Chosen for bursts. That datagram can then never overtake it. |

Each mechanism was switched off in turn, on the scenario's own seed, before the last two fixes below:

| | delivered, random loss | delivered, bursts | voice p99, ms | payment p99, ms |
| --- | --- | --- | --- | --- |
| first release | 97.08 | 99.24 | 48.7 | 92 |
| all | 99.97 | 99.87 | 22.2 | 48 |
| no repeats | 96.98 | 98.32 | 2.5 | 86 |
| only the first repeat | 99.86 | 99.19 | 23.4 | 46 |
| second repeat in its own packet, after 22 ms | 99.90 | 99.19 | 22.0 | 36 |
| no lasting copies on LTE | 99.98 | 99.51 | 46.6 | 47 |

Payments stayed near 45 ms because bursts failed the fiber path, which moved them to LTE, and one burst counted as heavy loss,
which stopped the copies on fiber. A path with recent short failures now needs more evidence for the next, and heavy loss must
show in the average too. Together these gave 26 to 34 ms on six seeds.

## Shared overload

In `traps/split-calls`, calls alone overload two upstreams, and copies can only harm. Voice delivered, in percent:

| rule, each added to the previous | |
| --- | --- |
| first release | 98.2 to 98.5 |
| no copies on a path while it has had a queue for about 1 s | 77.4 (one seed) |
| and for 30 s afterwards | 93.3 to 97.4 |
| and from 0.3 s of queue | 89.2 to 97.6 |
| after the pinned path overflows, no repeats, lasting copies or probes on any path for 30 s | 95.9 to 97.4 |

A shop that moves has no history of the other upstream, so the rule had to cover all of its paths. The remaining loss against the
first release is the cost of the first two seconds.

Heavy loss first stopped repeats for 30 s, since behind a policer they can be its cause. That left 85% on an only link with 20% loss.
They now pause for 4 s and resume if the loss remains: 98%.

## Two recorded LTE links

Each shop has a call and two greedy uploads on two links of 60 ms, whose upward capacity is a 70 s excerpt of a trace. Set A has seven
pairs from `home3` (Abbasloo, Yen and Chao) and the short mahimahi traces. Set B has seven pairs, nearly all from mahimahi's
driving traces. Both sets were used for tuning. Medians of the voice p99 in ms, and of the load in percent:

| | set A | set B |
| --- | --- | --- |
| first release | 31, 52 | 48, 47 |
| lasting copies, with 30 s of backoff after any standing queue | 15, 60 | 41, 52 |
| a backoff that starts at 250 ms and doubles | 11, 57 | 34, 42 |
| where bulk waits, backoff only after 2 s of queue | 10, 57 | 24, 39 |

A radio link that slows has a standing queue too, so the rule against shared overload switched copies off for most of the run.
The short backoff also cost `split-calls` two points. What separates the cases is bulk: where it waits, a copy replaces its bytes.

The controller makes bulk give way on an unsteady link. With copies, it can do so less. Weights of that backoff on the pinned path
and on the second path:

| weights | set A | set B |
| --- | --- | --- |
| 1, 1 | 10, 57 | 24, 39 |
| 1, 0.65 (chosen) | 13, 64 | 29, 51 |
| 1, 0.4 | 14, 67 | 35, 54 |
| 0.7, 0.7 | 16, 66 | 37, 51 |
| 1, 0 | 20, 70 | 35, 62 |
| 0.5, 0.5 | 21, 74 | 39, 62 |
| 0, 0 | 35, 84 | 57, 79 |

Unequal weights gain 1 to 4 ms over equal ones at about the same load. The chosen pair is the highest load that keeps the promised
30 ms at the median of both sets. No pair reaches the target of 25 ms at 50% on set B.

After later changes to the controller, the chosen weights give 11 ms at 63% on set A, and 34 ms at 51% on set B. A median of seven
runs moves by 5 ms between builds, so small differences in these tables prove little. One link alone went from 54 ms at 52% to 57 ms
at 53% on set A, and from 52 ms at 46% to 48 ms at 53% on set B.

## Bulk on a path with heavy loss

With 50% loss on fiber beside clean LTE (`field/one-direction-fails`), a stream stalled for 0.6 to 2.1 s on six seeds, because its
retransmissions took the fiber again. Video and bulk now avoid a path with over 25% loss that no queue explains: 0.30 to 0.32 s.

## Two recorded links, on every excerpt

A median of seven pairs was too noisy. Each trace was cut into consecutive excerpts of 70 s, those under 1 Mbit/s were left out, and each excerpt was paired
with its two neighbours in a random order. The short traces and `home3` give 11 pairs, and mahimahi's LTE driving uplinks 26. Its driving downlinks give 36, which no tuning has used.

The guess was that the second link can be full while the first one is calm, since only coinciding spikes harm the call. The variants are in the commit
"Try backoff weights that follow the other link's spikes". Geometric mean of the voice p99 in ms, and mean load in percent:

| weight of the backoff | short | driving uplinks |
| --- | --- | --- |
| 1 on the pinned path, 0.65 on the other (kept) | 16.4, 51 | 23.4, 62 |
| 1, 0 | 22.3, 61 | 29.9, 67 |
| 1 on the slower link, 0.3 on the faster | 21.0, 59 | 28.9, 67 |
| 1 on the pinned path; on the other 1 for 0.5 s after a spike of the first, else 0 | 19.1, 56 | 24.4, 62 |
| the same with the slower link first | 17.8, 54 | 24.2, 63 |
| on both, 1 for 1 s after a spike of the other, else 0 | 20.6, 56 | 25.4, 63 |

None beats the fixed weights' trade of 3 to 5% of delay per point of load. On the driving uplinks, three changes of the selector each moved the mean by under 0.5 ms:
no backoff of copies beside bulk, copies on a path whose age bound is too high, and no moves between unsteady paths. The call alone has 13 ms there.

## Low-orbit satellites

A handover every 15 s never made a path unsteady, because the stall count decays in the same time and settles at 1.6. A call that is pinned to a satellite link is now always
copied. In the four of the first 400 shops of `lab population` that missed their limit with a second link, the p99 went from 36 to 24, 68 to 58, 32 to 33 and 37 to 42 ms.
Copying every call gave 24, 39, 33 and 33 ms, but would double the small packets of clean links.
