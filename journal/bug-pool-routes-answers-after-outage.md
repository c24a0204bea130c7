# After an outage, a pool routed a call's answers for good

Found by an independent model tester: `datagrams-24`.

## Symptom

6 s after an uplink had returned, a pause of the shop delivered answers 600 ms old.

## Cause

The connector that received the unmarked answers did not know the call, and tracked them as a routed flow. The shop
closed the call once, and opened it again on the same other connector.

## Fix

A gateway that receives a routed datagram of a flow that it has carried as real-time opens that flow with the sender,
without waiting for its own application. For 2 s after any opening it refuses routed datagrams of the flow, which have
no age. After that they pass, because the far gateway may have another policy version or release.

## Cost

At the start of a call, unmarked datagrams that the far end has sent before it got the opening are refused.

## Tests

The case; `call_moves_to_the_connector_that_routes_its_answers`.
