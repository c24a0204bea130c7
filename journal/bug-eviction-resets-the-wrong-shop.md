# Eviction reset the flows of a shop that was not the largest

Found by an independent model tester: `streams-3`. A review had noted the second fault, the orphan.

## Symptom

With one device holding 80% of a connector's `memory_limit_mb`, another shop with 18% lost four flows. Separately, a
flow whose data was evicted before its opening arrived was opened afterwards, although its opener had closed it.

## Cause

Each session took the excess of the whole gateway, but searched for the largest owner only among its own flows. An
evicted flow left no trace that its opening could find.

## Fix

Each session above an eighth of the limit publishes the memory of its largest owner in the shared budget, and only the
session with the largest one evicts. An unopened flow loses its data but keeps its entry, and its opening is refused.

## Cost

The excess can last until the next maintenance of the session with the largest owner.

## Tests

The case, `eviction_resets_the_largest_owner_of_all_sessions` and `flow_that_is_evicted_before_its_opening_is_refused`.
