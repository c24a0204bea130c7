# A hosted shop passed a server's answers to the wrong socket

Found in the project's own runs of `failover-storm` and `fleet-thin`; it has no script.

## Symptom

In 2 of 6 runs with 420 to 1,050 shops, invariant 3 failed from the first 5 s of the warm-up on: "a datagram of flow
5010 arrived on another flow". The counts equal one and seven calls for the rest of the run, yet every shop got over
99.8% of its voice. Invariant 5 had 54 and 8 violations in the same runs.

## Cause

The lab was at fault. Each connector's host has its own
servers, and one goes on sending after its call has moved. If the call has no other flow yet, that connector opens one
toward the shop. A kernel delivers it to the phone's connected socket. A hosted shop gave every such flow to its
listening socket, which the check rejects.

The connector had a receipt for each of those datagrams, so it refused none, and the check saw no delivery. That shows under
invariant 5 only until the new connector's server sends the same sequence numbers. A shop withholds a moved call for 150 ms, which is
about 8 datagrams, as in the fleet's counts.

The fleet's histories were not kept, so this was reproduced with 30 shops, of which 29 were hosted. A `hub_cut` of all hubs dropped
one connector's packets (`direction = "in"`) for 1.06 s. A build from before the fix had 1,235 violations of invariant 3, and 192 of
invariant 5. With the fix, five runs with cuts of 1.06 to 1.15 s had none.

## Fix

A hosted shop selects the socket by the flow's addresses. The violation now names the host and the source.

## A second cause of invariant 5

The previous connector can also pass its server's datagrams to the new one. All servers of the lab have one address, so the
error for a lost one reaches the new connector's server. That ignored errors until it had received the call's first datagram. It now
records them, as it already did afterwards.

With a cut of 3 s, and shops that pause for 0.2 s in every 0.21 or 0.22 s, three runs had 6 to 9 violations before, and three had none after.

## Tests

`flow_toward_a_connected_socket_reaches_that_socket` and `server_records_the_error_for_a_datagram_of_another_connectors_server`.
