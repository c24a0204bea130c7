# A reload that changed `routed_tcp_ports` broke open connections

Found by an independent model tester: `sockets-11`. `pool-16` also removes a port.

## Symptom

Connections on a port that left the list stalled or were reset. Those on a port that joined it stalled if they passed a second
connector or joined two shops. All six of the case stopped.

## Cause

The new process chose between routing and proxying by the port of each packet, although a connection cannot change its way.

## Fix

The list now decides only for a connection that the gateway does not have.

- A packet on a routed port goes to a local socket that has its addresses, also through a lookup.
- A packet on a proxied port that has no socket is routed if its flow was. In a lookup such a flow ranks below any socket,
  because its entry outlives the connection by two hours.
- Without routed ports, a connector's TUN device delivers TCP packets above the MTU. They are split before they are routed.

## Cost

In a pool, each packet of a formerly routed connection waits for a lookup. A connector asks its kernel for a socket when it
passes on a packet of a routed connection, as it does for a proxied one. New connections on a port still fail while the two
ends' lists differ.

## Tests

The cases, and `large_segment_is_split_with_its_fin_at_the_end`.
