# A lookup split a fragmented datagram

Found by an independent model tester: `pools-2`. The [lookups](bug-one-syn-opens-two-connections.md) had caused it.

## Symptom

The first datagram of a routed flow vanished without an error if it had fragments and entered at another connector than its
owner. Between shops, 13 to 46 of 100 arrived.

## Cause

A held packet returns to the driver like one from another connector, whose fragments are reassembled. The fragments that
arrived after the answer went straight to the owner, so neither connector had the whole datagram.

## Fix

Only fragments that another connector has sent are reassembled. Held ones go on as they are, in their order.

## Tests

The case.
