# Failover: who decides, how fast, and what is sent again

## Problem

A hub that is killed, paused or cut off must cost payments and voice at most 300 ms on fiber, and any flow at most 3 s.
The shop sees only silence, and silence has four causes: the hub, the uplink, the connector, or the shop's own CPU.
A wrong guess costs too: each switch sends everything in flight again, and 350 shops guess at once.

## Design

The hub holds no flow state (`architecture.md`), so a failover is a change of route. Three things remain.

**The shop decides, by comparison.** When feedback is overdue, it pings the active hub and the standby on the same
uplink. A dead uplink silences both, and nothing moves. A hub reports which connectors it reaches, and the shop compares
those reports in the same way. A paused connector is silent for every hub, so it moves nothing either.

| option | verdict |
| --- | --- |
| A timeout on the active hub alone | Rejected. It must outlast an LTE stall, so it cannot meet 300 ms, and it switches hubs when the uplink fails. |
| Hubs elect a successor through the store | Rejected. The store must not be on the failover path, and it cannot see a cut between shop and hub. |
| Send everything through both hubs | Rejected. It doubles the load on the uplink, which is the bottleneck. |
| Compare hubs on the same uplink | Chosen. |

**The connector follows an authenticated counter.** The shop's choice travels inside the QUIC session, in the same flight
as the data, so a satellite spends no round trip on it. A woken hub can relay old packets, but not a higher counter.

**Both ends resend what has no receipt.** They reset the subflow's stream and hand its chunks back to their flows.
Waiting for QUIC would take a backed-off probe timeout.

## Where the time goes

For a kill, on fiber with 20 ms RTT and a call in progress, by the constants:

| step | ms |
| --- | --- |
| feedback is overdue: 9/8 RTT, 25 ms of feedback delay, 3 ms | 50 |
| the standby answers a ping | 20 |
| margin for the active hub's answer | 53 |
| the control loop's next turn | 0 to 5 |
| the attachment reaches the connector, and its data returns | 20 |
| the gap between two voice packets | 0 to 20 |

A cut between hub and connector is the slowest case. The hub needs up to 120 ms to call the connector silent, and the
comparison starts only then.

The margin is the only large term that is a choice. It stays at 50 ms: a hub whose event loop stops for 120 ms already
loses its shops, and the answer on LTE, which proves that a hub is alive, takes 60 ms. No smaller value was measured.

## Results

Simulated with `--store etcd`, on each file's seed and seeds 2 and 3, at commit bbb0389; `failover-storm` at 7c21546.
Every run passes all its checks. The figures are the longest stall in ms, as a range over the three seeds.

| scenario | payments and voice on fiber | any flow |
| --- | --- | --- |
| `hub-faults` | 190 to 191 (LTE: 286 to 329) | 1,733 to 2,257 |
| `failover-storm` | 190 to 204 | 450 to 466 |
| `failover/whole-site` | 199 to 201 | 283 to 311 |
| `failover/standby-fails-too` | 205 to 223 | 294 to 322 |
| `failover/store-down` | | 311 to 363 |
| `failover/active-and-standby` | | 668 to 678 |
| `failover/idle-shop` | | 568 to 846 |
| `failover/satellite-only` | | 1,547 to 1,632 |
| `failover/ten-minute-outage`, from 605 s | | 1,691 to 1,743 |
| `failover/gradual-return`, during the returns | | 12 to 13 |

`connector-faults`, `rough-network`, `failover/rough-start` and `failover/datagram-age` pass too. Before the fixes below,
`hub-faults` gave 195 to 210 ms on fiber and 1,919 to 2,605 ms for any flow.

At 1aa0d26, on the same three seeds, `hub-faults` has 171 to 191 ms on fiber, 296 to 313 ms on LTE and 1,708 to 1,971 ms
for any flow. `failover-storm` has 172 to 191 ms for payments and voice, and 377 to 381 ms for any flow.
`connector-faults` and `rough-network` pass.

## What failed

**The standby was asked too rarely.** With two hub kills 2 s apart, the stall was 357 ms, because the shop had not
replaced its dead standby yet. It now queries the standby every second and dials a replacement after 500 ms: 210 ms.

**The first rate sample of the new hub was wrong.** The plan was to hand capacity estimates to the new hub. They live in
the session's controllers, so we assumed that nothing was needed. But the new path's first feedback covered half a second
as an idle standby, and it met a queue, so the estimate fell from 20 to 0.1 Mbit/s. Bulk stalled for 0.3 to 6.6 s after a
*graceful* move. Samples that began before the switch are now ignored: 19 ms in the same run.

**Loss looked like a dead hub.** With 50% loss on fiber, the standby's ping often passed while the active hub's two did
not. One shop switched 8 times in 30 s. The shop now also pings the active hub on its other uplinks, and waits 750 ms
while it answers there: no switch in the same run. A shop with one lossy uplink can still switch needlessly.

**A pause poisoned the next detection.** The liveness timeout rises at once with the RTT, so that LTE stalls do not fail
a path. A hub that woke after 39 s reported that delay, and its next failure went unnoticed for 42 s. Samples above 2.5 s
are now ignored. QUIC's RTT estimate has the same weakness, and is reset when it exceeds twice the outer layer's.

**The hub's failure was charged to the fiber.** Its fiber path failed first, so calls and payments moved to its LTE path,
and fiber went into hold-down. After the switch they stayed on LTE for a second, and the attachment took 31 ms instead
of 11. Both ends now choose their paths afresh after a failover, and the margin runs from the standby's answer instead of
the next 10 ms turn. For one kill in `standby-fails-too`, the longest stall of downstream voice went from 190 to 170 ms
with the first change and to 150 ms with both; upstream voice went from 193 to 195 and 187 ms.

**Payments collided with bulk in tiny buffers.** Payments skip the pacer. On a 2 kB buffer they often met a bulk packet
or their own tail, and on a satellite each loss costs 0.7 s. Five reduced fuzz scenarios, on eight seeds each, had 13
stalls over 3 s. Once congestion loss has shown a shallow buffer, payments now wait for the previous large packet: none
on those 40 runs. On 140 runs of seven such scenarios 13 remained, because bulk keeps one more packet waiting. Bulk now
yields for a second packet time: 5 remain, and the median of the longest stall fell from 1.7 to 1.0 s. In the worst of
those five, the payment and the bulk belong to different sessions, whose pacers do not know of each other
(`payment-recovery.md`).

## Stalls on an overloaded network

Two runs on several machines had stalls of 18 and 27 s for "payments and voice", with 0.1 to 0.7 s of delay between
machines. Their records were not kept. A temporary change to the simulator gave each direction of each leg between hub and
connector a wandering delay and random loss for 35 s. Nine shops of `fleet`, with thinner traffic, lost a hub and then a
site meanwhile. The table has the longest stall in seconds, over two seeds.

| one-way delay and loss on the legs | payments | voice | video and bulk |
| --- | --- | --- | --- |
| 0.05 to 0.35 s | 1.0 | 34 | 2.1 |
| 0.1 to 0.7 s | 2.0 | 36 | 4.1 |
| 0.1 to 0.7 s, 50% | 6.8 | 35 | 36 |
| 0.5 to 1.5 s, 5% | 5.2 | 35 | 19 |
| 0.1 to 0.7 s, 10%; uplinks at up to 900 ms; a connector and a site paused 80 to 90% of the time | 8.0 | 35 | 23 |

Voice stalls for as long as the overload lasts, because a datagram older than 150 ms must be dropped. It was back within
2 s after the overload in every run, and no flow was reset. That explains stalls of this length without a fault in the
product, but does not prove that those two runs had no other cause. A shop does not leave a hub whose leg is slow but
alive. When every surviving hub is overloaded, such a move would gain nothing.

## A stall that was never reproduced

One run on real processes, with a saturated connector, left all eight downloads of a shop stuck for 18 s while later
bytes kept arriving. The cause is not confirmed. That build had two bugs that can give this symptom: the ACK timer of
quinn-proto (`simulator.md`), and a flow's first bytes being left to a faster path that voice had starved (fixed in
7267bc7). About 800 simulated session starts with the ACK-timer workaround removed, with bursts of loss between hub
and connector and a repeatedly paused connector, showed no such stall. Four more overloaded runs on real processes, with
the workaround, logged no chunk that stayed without a receipt, except at three shops; in the one examined, timers
were 2 s overdue, so the shop had not been scheduled.

Reading the code found one real hole. A receipt for an older generation of a subflow counted as proof that the connector
had the new one, so an idle shop would never have replaced it.

The lesson is that QUIC was the only thing that could deliver a chunk on a working path. Now a stream whose oldest chunk
gets no receipt for 8 RTTs and at least 2 s is restarted. The time is taken from the peer's reports, because the local
clock made the gateway's own pause look like a stall. Video and bulk with another path available wait only 400 ms, and
then avoid the subflow for 2 s. With 50% loss on fiber, the longest bulk stall was 1,136 ms without that rule, and 500
to 626 ms on three other seeds with it.

## Handshakes with every replacement

`hub-faults` failed on seed 3 in the simulator: 212 kbit/s on an LTE link that should carry only control traffic, against a limit
of 200. A hub that is cut off from the connectors reports them silent one by one, and the shop opened a session with each next
choice, at 12 kB per uplink. It now waits 0.5 s unless a new flow needs the session. The three seeds went from 102, 35 and 212
kbit/s to at most 35.

## The fuzzer's scenarios on real processes

The simulator does not run the socket code, so the scenarios of seeds 50,000 to 50,239 also ran under `lab run` at fd0d619, 24 at a time on a
busy machine, every second one with etcd.

| result | runs |
| --- | --- |
| pass | 184 |
| void, because the harness was late; every invariant and check held | 48 |
| the scenario loses the disks of most etcd members | 8 |

In those eight the restarted hubs waited for the store, as they must until an operator restores it. The simulator's model
recovers by itself. The runner reported that as `NOT RUN` for a single member, and wrongly as a failure for three. It now
treats every majority alike.

Of the 30 files in `scenarios/{failover,field,promises}` that end within four minutes and have at most 100 shops, 28 passed on that busy machine. `whole-site`
missed its voice delay (52 ms) and `gradual-return` its stall limit (163 ms, at all shops). On an idle machine they passed, with 7.2 and 22 ms.

## Copies through the standby

The stall was 191 ms, and the target 100 ms. Of that time, 73 ms are the comparison of hubs, which prevents false switches.

| option | verdict |
| --- | --- |
| A shorter margin | Not built. Without any margin the table above still adds up to 110 ms, and each stall of a hub's event loop would move its shops. |
| Always send voice and payments through both hubs | Not built. It doubles the small packets, which are most of a hub's CPU time. |
| Send the same QUIC packets through both hubs while one is suspect | Not built. A payment would wait behind the gap in the QUIC stream, and what was lost before the suspicion would not be sent again. |
| Copy datagrams and chunks through the standby while the hub is suspect | Chosen. The decision to switch is unchanged. |

The first copies include the chunks of the last 300 ms and each call's latest datagram. Whichever end notices first tells the
other. That is usually the connector, whose leg has almost no RTT. Two cases failed at first, both with a hub cut off from its shops:

- The hub told the connector that the shop's only path had failed, so the connector refused datagrams although the standby
  worked: 150 to 210 ms. A path on which a notice has arrived through the standby now counts as up.
- A shop that only waited for a response had nothing outstanding, and noticed at its next keepalive: 125 ms. The connector now
  also copies when the hub reports overdue feedback.

A shop whose standby has failed too, and is not replaced yet, still needs 430 to 490 ms.

Longest stall of payments and voice on fiber, simulated, one run each: 83 ms in `hub-faults` and 60 ms in `failover-storm`.
On LTE, `hub-faults` has 266 ms.

False switches were counted with 28 shops that have one bad uplink each (1 to 30% loss, bursts, 40 ms of jitter) and healthy hubs,
in three runs of 120 s: 271 before, 271 with the copies, and 149 once repeats also ran at heavy loss. All but about five are on
links with 20% loss or more. Seven pairs of recorded LTE links had none, before or after.

Once a path with recent short failures needed more evidence for the next (`redundancy.md`), the same runs had 8 false switches.
`failover/short-stall` has 79 to 85 ms on five seeds, against 190 to 199 ms with the first release.

## Copies behind a satellite

Fuzz seed 17818 stalled a payment for 3.3 s. A full buffer dropped its open, which cost 0.9 s, and the connection took another 0.6 s. The crashed hub then lost its first bytes.
The connector's notice started the shop's copies through the standby, but the chunk was older than the 300 ms for which originals were kept, so it waited for the switch.
Chunks are now kept for at least two RTTs, and the stall is 2.3 s. Enough consecutive losses on a satellite still exceed any limit.

## A connector that neither hub reaches

A hub counted as healthy if it reached any connector. If the active hub and the standby both lost the same one, no third hub was dialled. This was found by reading;
scenario files cannot cut a single leg, so only a unit test covers it. Dialling all hubs at once was rejected, because a paused connector looks the same to all of its shops.
A shop now tries one further hub every 200 ms, and after one pass every 10 s.
