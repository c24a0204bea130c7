# Routed packets that waited for a path were sent after a deny rule

Found by an independent model tester: `core-3`.

## Symptom

A connector acknowledged a version during an outage of 1 s, and then delivered 20 of 20 packets that it denies.

## Cause

A new policy was applied to proxied flows, but not to held or queued routed packets.

## Fix

`apply_policy` resolves each of those packets again. It refuses the denied ones, and moves those whose class has
changed.

## Cost

One classification per waiting packet at each push.

## Tests

The case; `push_withdraws_the_waiting_packets_that_it_denies`.
