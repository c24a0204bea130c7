# `upgrade` reported a failure for a shop under its fallback policy

Found by an independent model tester: `upgrade-15`.

## Symptom

Payments passed, and the command said that the new process carried no traffic.

## Cause

It took the lack of a policy version for a lack of traffic.

## Fix

A shop with a working hub and a connected session carries traffic, as the watcher already judged.

## Tests

The script.
