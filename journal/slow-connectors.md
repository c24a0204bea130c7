# Slow and starved connectors

## Problem

In a [run of 4,200 shops](fleet.md#the-last-runs-of-4200-shops), one connector's machine paused often and got its packets up to 1.6 s late. Flows stalled for 118 s, payments failed, and its shops stayed.
They sent up to 16 Mbit/s each, and nearly nothing arrived.

## Reproduction

All figures are simulated: 13 shops of `fleet-wide` (130 Mbit/s) on one connector for 40 s, one seed. Cells have the longest stall of payments and of video in seconds.

| connector | before (42a6254) | after (54828a8) | payload before; after, Mbit/s |
| --- | --- | --- | --- |
| packets held for 0.15 to 1.5 s, pauses, unlimited CPU | 1.8; 2.3 | 1.8; 2.3 | 123; 95 |
| the same with `cpu_speed` 0.06 | 1.5; 5.7 | 1.5; 2.5 | 21; 7 |
| A: 0.1, paused half of the time for 40 to 200 ms | 0.8; 40 | 0.3; 2.1 | 35; 16 |
| the same with 0.08 | 5.5; 40 | 0.4; 2.5 | 29; 11 |
| B: 0.04 without pauses | 4.9; 40 | 0.3; **6.1** | 15; 10 |
| C: 0.04 with pauses and holds | 16.3 and 5 failed payments; 40 | 0.6; **18** | 7; 4 |
| 0.025 without pauses | 10.7; 40 | 2.0; **40** | 2; 2 |

Delay alone starves nothing; a lack of CPU time does. In A, the queue of video and bulk held 7 to 9 s, while the worker reported no delay in most intervals. So video had no limit, and
senders repeated what was still queued. The real connector's queue was not recorded, so this cause is inferred from the same symptoms.

The price is payload: a connector in this state now carries a third to three quarters of what it did, divided among all flows.

## Changes

The last column removes one change from an intermediate build, which lacked the last row and had 3.1, 2.9 and 16 s.

| cause | change | video stall in A; B; C without it, s |
| --- | --- | --- |
| A worker under 32 Mbit/s ignored its wait, and starvation keeps it there. | A wait of 10 updates counts at any rate. | 2.6; 40; 40, with failed payments |
| An interval in which it read no video counted as an empty queue. | It keeps the latest wait. | 7.7; 40; 40, with failed payments |
| Its report expired at the hub after 40 ms, so in every pause. | A report lasts as long as its wait, and its end is reported. | 3.6; 2.9; 17. `throttled-connector` had 7.0 instead of 3.0 |
| The controller raised limits whenever seconds of queue shrank, or took them for baseline. | A saturated worker has the minimum limits. | 3.9; 40; 21 |
| A full urgent queue lost payments, handshakes and feedback with the voice. | A connector drops only real-time datagrams. | 3.1; 12; 16 |
| After each release, backlogged cameras filled their links for 0.75 s. | For 10 s, a recurring wait counts at once. | with it: 1.7; 2.9; 19 |

Tried without success, and not committed:

- A video minimum of 64 kbit/s in saturation: 4.4 s instead of 3.7 in A.
- No growth of a limit while the leg's feedback is overdue: no difference.
- Saturation from a first wait of 0.1 s. An ordinary onset reaches that, and `overload-hub` fell to 290 Mbit/s, against its limit of 351. The first wait is now 0.4 s, which raised B from 2.9 to 6.1 s.

`throttled-connector` has 1.2 to 2.0 s on five seeds, and had 2.4 to 4.8 s.

## Leaving a slow connector

Shops left a connector only while a hub limited them because of it. One that pauses has no standing queue.

| option | verdict |
| --- | --- |
| The connector reports its own pauses. | Not built: it cannot see packets that its host holds. |
| Each shop compares its connectors. | Not built: it needs a session with each, and cannot separate its uplink's delay. |
| The hub compares its legs, and reports a late one as full. | Chosen. The messages stay the same, and the existing delay of 2 to 20 s spreads the moves. |

In `slow-connector`, new calls had 152 to 173 ms on five seeds, and now have 1.7 to 1.9. A new policy also used to erase what a shop knew of full connectors.

## The replacement of a satellite subflow

A timeout of 2 s and a handshake took 3.8 s in sequence. With chunks in flight, the handshake now starts after 1.3 s, and the old subflow stays in use meanwhile.
The test allows 2.95 s. A handshake that loses a packet, or an RTT over about 0.65 s, still exceeded 3 s
([later](bug-satellite-subflow-replacement.md)).

## Open

- Where calls take nearly all of a worker, video and bulk still stall for over 3 s, as in the last three rows.
- Open connections and calls stay with a slow connector, and its published routes still attract its shops' replies.
- With 1,050 real shops, two of six hubs called several connectors slow, and the others one at most. Whether each was right, and how many shops moved, was not checked.
