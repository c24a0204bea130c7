# A full disk was not reported, and lost history silently

Script: `upgrade-8`.

## Found by

An independent model tester.

## Symptom

A hub with a full state disk had no problem in its status, confirmed the shops' events, and discarded them.

## Cause

The problem `state_directory` was derived only from an unacknowledged policy version. The history's writer only counted
its failures.

## Fix

The health thread reads `statvfs` in every role, and asks the history's writer for a failed or blocked write. The flow
log reports a blocked write too. A hub keeps 4 MB of refused lines in memory, serves them to `history`, and writes them
once the disk accepts them. Beyond that, or beyond the writer's queue, `history` warns from when the hub's events are
complete.

## Cost

Up to 4 MB of memory. A hub that restarts while its disk is full loses those lines and that warning.

## Tests

`upgrade-8`, `refused_lines_are_served_and_written_later_and_an_overflow_is_reported` and
`blocked_writer_fills_the_queue_without_blocking_the_caller`.
