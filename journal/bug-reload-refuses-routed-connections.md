# A shop's reload refuses new routed connections

Script: `review-7`. This bug is open, and `23df9d0` has it too.

## Found by

An independent model tester.

## Symptom

76 of 2,806 connections to a port of `routed_tcp_ports` got `EHOSTUNREACH` in eight reloads.

## Cause

Not traced. A refused routed packet draws host-unreachable, which ends a `connect()`.

## Next step

No fix was tried. A SYN that the handover discards could be left to its retransmission.

## Tests

The case, which is expected to fail.
