# In a pool, a connection between shops loses the class of its `source_ports` rule

Found by an independent model tester: `endpoints-4`. This bug is open, and `23df9d0` has it too.

## Symptom

A connection from port 5000 was a payment at the opener, and bulk at the called shop, if that port was outside the range of
the opener's connector.

## Cause

The two hops are joined by a TCP connection between connectors. The first replaces the source port, and the second sees only
that connection's SYN, so it classifies the flow by the new port.

## Why it is open

The original port would have to reach the second connector before the SYN, and the called shop in the flow's opening, and
both would have to keep it for each later policy. That needs a new message in the pool, and was not tried. A rule that
matches the destination port is not affected.

## Tests

The case, which is expected to fail.
