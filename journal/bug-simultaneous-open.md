# A simultaneous open connected to nothing

Found by an independent model tester: `streams-16`.

## Symptom

Two peers that connected to each other from their listening ports both saw `connect()` succeed. No byte arrived, and
both were reset 4 s later.

## Cause

Each gateway held its application's SYN, and connected the other gateway's flow from the preserved address and port.
Each application thus completed a simultaneous open with a different flow.

## Fix

A gateway that gets an opening for the reverse of a held SYN keeps the flow with the lower source address, and so does
the other gateway. One application completes a simultaneous open with that flow's socket, and the other gets an ordinary
SYN-ACK. If the connector cannot keep the source port, the losing SYN's next retransmission opens a second connection.

## Cost

None measured.

## Open: between two shops in a pool

If a connector replaces the source port, its SYN does not match the other device's socket, and a device that does not listen
answers with a reset. `routed-1` shows `ECONNREFUSED` at both ends with two connectors, and a connection with one. Keeping
the port would need a lookup in the pool for each connection between shops, which connectors of `23df9d0` do not
answer. That was not tried.

## Tests

The case, and `routed-1`, which is expected to fail.
