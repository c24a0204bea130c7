# A refused reload changed the running connector's TUN device

Found by an independent model tester: `upgrade-11`.

## Symptom

After a reload without `routed_tcp_ports` had failed, routed TCP downloads got 0.3 Mbit/s.

## Cause

The new process set the offloads of the shared device before the commit.

## Fix

A worker sets them in its first iteration, which follows the commit.

## Tests

The script.
