# After a restart, payload used a removed uplink

## Found

An independent model tester, with `uplinks-15`.

## How it showed

For up to 2.5 s after a shop's restart, 170 kB of a download crossed a satellite that the policy had removed and denied.

## Cause

A restart renumbers the uplinks. The hub signalled nothing for an index that no query had described, so the connector
kept the previous run's kind and state for it.

## Fix

The hub reports such a path as down, as it does a removed uplink's.

## Rejected

Forgetting all paths at a restart: the new run's signals can precede its attachment, so valid ones would be lost too.

## Cost

None.

## Tests

`uplinks-15`.
