# A push never made a running stream of replies real-time

Found by an independent model tester: `datagrams-14`.

## Symptom

5 s after the acknowledgement, a pause of the shop delivered datagrams 600 ms old.

## Cause

Only the opener's datagram could open a proxied flow, and this opener was silent.

## Fix

Either end's datagram opens it. Both gateways authorize the opening by their [tracked
flow](bug-denied-flow-continues-in-reverse.md). It carries the DSCP that gave the flow its class, so a gateway without
that record reaches the same class. The wire format is unchanged.

## Cost

The first such datagram has no timestamp, and is refused if its worker has slept for 150 ms.

## Tests

The case; `reply_opens_the_flow_that_a_push_has_made_real_time`.
