# Queues of the routed IP path

Routed flows keep their own congestion control. The coupled controller sets their total rate, and a
queue per flow tells each sender its share, by a mark or a drop. The first version used CoDel's
defaults: a target of 5 ms and an interval of 100 ms.

## Problem

`benchmarks/routed_senders.py` (namespaces, 20 Mbit/s, 60 ms) showed that classic senders did not
fill the path. Headers leave 90% of the link for TCP's payload, and 88% for aioquic's.

A sender that cuts its window by 30% or 50% keeps a link busy only if it had queued that much. With
a 5 ms target it had not. CoDel's second signal also came 100 ms after the first, before the sender's
reaction had drained the queue, so Reno was halved twice (17.8 to 9.9 Mbit/s).

## Options

Goodput as a percentage of the link, without a flood, one run each:

| target | interval | Cubic with ECN | Cubic without | aioquic (Reno) |
| --- | --- | --- | --- | --- |
| 5 ms | 100 ms | 78 | 72 | 33 |
| RTT / 2 | 100 ms | 86 | 85 | 38 |
| RTT / 2 | 2 x (RTT + target) | 90 | 90 | 78 |

The host was noisy in the first two runs, which slows aioquic, a Python program, most. In calmer
runs that included more of the start-up, aioquic reached 57% and 58% with those settings.

With RTT / 2, aioquic later reached only 67 to 70% on a busy machine. A log of its window and CPU time showed that it used
0.4 of a core, so its CPU was no limit. Its window fell to 120 kB at each drop, where the path holds 150 kB, and it reached 83% (kernel Reno: 85%). In two
runs its RTT also rose to 300 to 800 ms for seconds; the likely cause, not confirmed, is that its processes waited for a core. A target of one RTT
gave 86% on a busy machine, of the 88% that headers leave.

## Choice

The last row's interval, and a target of one RTT, between 5 and 100 ms. The longer queue delays only the flow that built
it: voice has its own class, and other routed flows have their own queues. A sender that wants low
delay sets ECT(1) and is marked at 1 ms.

## What remains

- On an unused path the controller starts at 1 Mbit/s. HyStart sees the delay and ends slow start,
  so Cubic needs 9 s to reach 20 Mbit/s. Proxied TCP does not have this delay.
- A routed flow stays on one path, so it cannot exceed the best uplink's rate.
- The outer header is always Not-ECT, which is RFC 6040's compatibility mode. A network that marks
  therefore drops instead. The controller keeps its queue under the usual marking threshold of 5 ms.
