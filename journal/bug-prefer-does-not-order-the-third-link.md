# `prefer` did not order the second and third link

Found by an independent model tester: `trace-11`.

## Cause

The scheduler knew only whether a path was less preferred than the pinned one, and ordered all of those by delay. So LTE took the whole
excess of an upload that preferred fiber, then a satellite, then LTE.

## Fix

Each path has a rank. A third path leaves 128 kB more of the backlog than the second does, so it carries only what the second cannot. Routed packets
that avoid the pinned path follow the ranks too.

## Tests

The case.
