# Packets that overflowed the TUN device were not counted

Found by an independent model tester: `datagrams-23`.

## Symptom

A pause of 0.4 s lost 643 routed packets, and `routed_packets_dropped` stayed 0.

## Cause

Nothing read the device's drop counter.

## Fix

Each worker reads it once a second, and counts the increase as bulk, because the packets' classes are unknown. They draw
no error.

## Cost

One read of `/proc/net/dev` per second and worker.

## Tests

The case.
