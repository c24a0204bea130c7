# All clients of a forward were one owner

Found by an independent model tester: `streams-4`.

## Symptom

One till that leaked connections through a `[[forward]]` stopped the payments of the other tills.

## Cause

A forward's tuple has an unspecified source address, and the owner was taken from the tuple.

## Fix

The opening carries the client's address beside the tuple. Both gateways take the owner from it, and log it with a
refusal.

## Cost

The `Open` message has a new last field. A gateway of an earlier release still counts all clients as one. The flow log
still shows the tuple.

## Tests

The case.
