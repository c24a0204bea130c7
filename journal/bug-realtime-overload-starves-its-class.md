# One real-time flow above the link's rate starved the rest of its class

Found by an independent model tester: `datagrams-7`.

## Symptom

Beside 6 Mbit/s of voice on 4 Mbit/s, SIP over UDP delivered 3 of 50 messages, and SIP and RTSP over TCP stalled for the
whole overload.

## Cause

Within a class, datagrams had strict priority, and in an overload their queue is never empty.

## Fix

Once routed packets or streams have waited 150 ms, they get a quarter of the class's bytes. A backlog of datagrams that
meets its deadline never lasts that long, so keyframes keep their priority.

Lower classes still get nothing while voice alone exceeds the link.

## Failed and rejected attempts

Equal rates for all flows from the first dropped datagram were rejected on paper: a camera at 70% of the link would then
never leave the overload beside a greedy stream.

## Cost

An overloading flow loses up to a quarter more beside a greedy stream of its class.

## Tests

The case; `other_traffic_gets_a_quarter_once_the_backlog_outlasts_a_keyframe`.
