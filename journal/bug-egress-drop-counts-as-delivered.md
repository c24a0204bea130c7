# A datagram that the gateway's own interface dropped counted as delivered

Found by an independent model tester: `datagrams-22`.

## Symptom

Behind a shaper, 971 of 2,000 datagrams were lost, and none was refused.

## Cause

Without `IP_RECVERR`, the kernel reports success instead of `ENOBUFS`.

## Fix

The raw sockets have that option. The sockets of forwards and of `preserve_source = false` have it only during a write,
because ICMP errors would otherwise fill their receive buffers, also in an earlier release that inherits them. A queue
that drops a packet later than its enqueueing, as CoDel does, is still not seen.

## Cost

Two more system calls per datagram on those sockets.

## Tests

The case.
