# The lab excused silent discards around a connector's upgrade

Script: `admin-3`.

## Found by

An independent model tester.

## Symptom

With the refusals filtered, 3% of a call vanished in an upgrade, and invariant 5 had no violation.

## Cause

Every fault that named a connector counted as a stop of the sender.

## Fix

Only a kill or a pause counts, as for shops.

## Tests

`admin-3`.
