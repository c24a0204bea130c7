# A gateway that was down refused only some datagrams

Found by an independent model tester: `datagrams-13`.

## Symptom

A stopped gateway refused 0 of 50 fragmented datagrams, and a killed one 6 of 50 routed ones.

## Cause

Nothing in the stopped gateway's table made the kernel reassemble fragments, so `reject` found their checksum wrong.
After a crash, routed packets met an unreachable route, whose errors have a rate limit.

## Fix

The stopped gateway's table has a `tproxy` expression in a chain that no packet passes. The running gateway's table
rejects routed packets that have no route.

## Cost

One more route lookup per routed packet.

## Tests

The case.
