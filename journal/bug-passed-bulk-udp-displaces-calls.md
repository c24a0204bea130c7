# Bulk UDP that a pool passes on displaces calls

Found by an independent model tester: `journey-5`. It is fixed for a steady flow of unfragmented bulk, and otherwise open.

## Symptom

A static route leads 100 Mbit/s of bulk UDP to one connector, which passes it to one with a tenth of a core. Of another shop's call
through that one, 15% arrived upstream and 39% downstream. `23df9d0` fails only at 200 Mbit/s; the difference is not traced.

## Cause

A connector passed on all UDP as voice, so it filled the receiver's urgent queue. Also, the receive budget covers only the decryption
of passed packets, and not their dispatch, during which the worker serves no call.

## Fix

The owner's claim says whether it routes the flow as bulk, and the sender then uses that class. Bulk has its own receipt and
reassembly buffer, and cannot expire a datagram of another class. Both new fields end their messages, so a released connector ignores
them, and is sent all UDP as voice. With a standing backlog, the owner accepts passed bulk UDP only while under 32 events are queued.
Its receipt omits the rest, so the passing connector sends the ICMP errors.

## Failed attempts

| attempt | call's delivery, upstream and downstream |
| --- | --- |
| the class alone | 96% and 67%; 92% and 54% |
| the class, and no ICMP error for a full routed queue | 87% and 51% |

## What remains

The case passed 7 runs of 7. In one, the call lost 2%, the case's limit, before the owner detected the backlog. Video, fragments, flows
between workers and tunnels through a hub still have the priority of voice.

## Tests

`voice_and_bulk_overtake_each_other_without_loss`, `only_a_standing_backlog_limits_the_event_count`, and the case, which stays marked
as intermittent.
