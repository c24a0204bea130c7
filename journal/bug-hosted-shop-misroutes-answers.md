# A hosted shop passed a server's answers to the wrong socket

Found in the project's own runs of `failover-storm` and `fleet-thin`; it has no script.

## Symptom

In 2 of 6 runs with 420 to 1,050 shops, invariant 3 failed from the first 5 s of the warm-up on: "a datagram of flow
5010 arrived on another flow". The counts equal one and seven calls for the rest of the run, yet every shop got over
99.8% of its voice.

## Cause

By reading; smaller runs with paused, killed and cut connectors did not show it. Each connector's host has its own
servers, and one goes on sending after its call has moved. If the call has no other flow yet, that connector opens one
toward the shop. A kernel delivers it to the phone's connected socket. A hosted shop gave every such flow to its
listening socket, which the check rejects.

## Fix

A hosted shop selects the socket by the flow's addresses. The violation now names the host and the source.

## Tests

`flow_toward_a_connected_socket_reaches_that_socket`.
