# Services beyond a shop's 40th connector were unreachable

Found by an independent model tester: `input-1`.

## Symptom

With 44 services on one connector each, connections to the last four timed out.

## Cause

A query named at most 40 connectors, so that its answer fitted one packet, and a session waits for its report.

## Fix

A query has up to 120 more in an appended field. The hub sends their reports in `FurtherReports` messages before the
answer, and the shop merges them. A hub of an earlier release still reports on the first 40.

## Tests

The script.
