# Datagrams of a forward, or without source preservation, left with DF

Found by an independent model tester: `endpoints-12`.

## Symptom

A router with an MTU of 1,300 before the server dropped the first real-time datagram of 1,350 bytes after each expiry of the
connector's path MTU. Its sender got no error.

## Cause

Only the raw socket had `IP_PMTUDISC_DONT`.

## Fix

A flow's connected socket and a forward's socket have it too. A connected socket that a handover brings from an earlier
release keeps its setting until its flow ends.

## Cost

None.

## Tests

The case, also with `FORWARD=1`.
