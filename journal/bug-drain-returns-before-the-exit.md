# `drain` returned before the process had exited

Found by an independent model tester: `upgrade-16`.

## Symptom

With a blocked standard error, `drain` returned 1 s early, and the next hub could not bind its ports.

## Cause

The client's stream closed with the supervisor, before the last flushes.

## Fix

Only the exit of the process closes it.

## Tests

The script.
