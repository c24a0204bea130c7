# A real-time datagram to a closed port drew no error without source preservation

Two independent model testers saw it. `pool-18` reproduces it.

## Symptom

With `preserve_source = false`, a call to a closed port got no `ECONNREFUSED`, although routed UDP did.

## Cause

The server's error went to the connector's own socket, which only cleared it.

## Fix

The gateway sends the flow's opener a port-unreachable error. It quotes the headers alone, as the socket does not keep the
datagram. The client of a forward still gets none, because the far gateway does not know its address and port.

## Tests

The case.
