# Datagrams between shops skipped the order check between two flows

An independent model tester found it by reading. It was not reproduced on real processes.

## Cause

A call has two flows in one gateway if both ends open it at once, or while it moves. A datagram of one flow expires if a later
one of the other may have been written. A connector returned before that check for datagrams that go on to a second shop, so
it could have numbered them in the wrong order for the second hop.

## Fix

Those datagrams take the same check, and count as written for the other flow.

## Tests

None shows the reordering: a shop sends on its oldest flow, so it needs that flow's end with datagrams in flight.
