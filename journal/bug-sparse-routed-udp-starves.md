# Sparse routed UDP starved beside video and bulk, and vanished without an error

An independent model tester saw DNS queries vanish for up to 5 s. The cases are `overload-6` and `trace-4`.

## Symptom

Cameras fill a leg, so that bulk is at its minimum rate. Of 20 queries a second, 60.5% arrived. In 10 s, 3,119 datagrams
of the queries and of a faster routed flow were neither delivered nor refused.

## Cause

- Routed packets and streams took alternate turns of their class. A routed turn had one packet of any size, so 64 kbit/s
  gave at most six queries a second. Turns are also rare after a large packet of bulk beside video, and on a path that
  calls fill. A packet that had waited 0.5 s was dropped.
- A queue's drop was counted, and not refused.
- A hub or connector dropped bulk packets of any size in front of a full leg, although nothing repeats a routed one.

## Fix

- A routed turn has about as many bytes as a turn of the streams.
- A packet of a flow without a standing queue leaves after 40 ms without a turn, up to 64 kbit/s per class and session.
- Every routed UDP packet that a session's queue drops draws an ICMP error.
- Packets of up to 640 bytes are not dropped in front of a full leg.

## Cost

A shop can exceed a rate limit by 64 kbit/s per class. A gateway sends one ICMP error for each dropped packet of a
routed UDP flood.

## Tests

`overload-6`, `trace-4`, and in `crates/proxy/tests/session.rs`, `sparse_routed_flow_is_delivered_beside_a_backlog_at_the_minimum_rate`
and `every_routed_datagram_of_a_flood_is_delivered_or_refused`.
