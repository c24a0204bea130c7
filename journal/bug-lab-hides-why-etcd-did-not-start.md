# The lab did not say why etcd had not started

Found in the project's own runs. The case is `lab-1`.

## Symptom

Without etcd installed, `lab run --store etcd` waited for 60 s, and reported a refused connection.

## Cause

The lab started each member as a process, and did not watch for its exit.

## Fix

The wait ends at a member's exit, and quotes its log.

## Tests

`lab-1`, with an `etcd` that exits.
