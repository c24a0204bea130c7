# A socket in TIME_WAIT captured another connector's connection

Found by an independent model tester: `connectors-6`.

## Symptom

After a rolling restart, a client that reused its source port connected, and then nothing passed.

## Cause

The connector at the next hop still had the previous connection in `TIME_WAIT`. It passed the new SYN on, but its kernel
gave all later packets to the old socket.

## Fix

A connector that sees a SYN, or is asked about one, removes such a socket with `SOCK_DESTROY`, as the kernel does for a SYN
that reaches a listener. If the kernel lacks that call, the connector takes the new connection itself, provided that it has
a hub and is not draining. In a lookup, an open socket outranks one in `TIME_WAIT`.

## Cost

One `sock_diag` call for each SYN in each connector of the pool.

## Tests

The case, and `time_wait_gets_a_new_connection_but_no_packet_of_an_open_one`.
