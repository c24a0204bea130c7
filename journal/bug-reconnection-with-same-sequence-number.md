# A reconnection with the same sequence number hung

Found by an independent model tester: `streams-13`.

## Symptom

A device with a fixed port and initial sequence number could not connect again: each SYN was ignored.

## Cause

The entry of a finished handshake filters delayed copies of its SYN, and each copy extended the entry's life.

## Fix

A copy no longer extends it, so it expires 4 to 5 s after the handshake.

## Cost

Such a device waits for its first retransmission after that, 4.1 s in the case. A gateway cannot tell an earlier one
from a delayed copy, which would open a second connection at the server.

## Tests

The case.
