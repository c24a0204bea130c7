# `explain`, `doctor` and `web` each missed one case

An independent model tester found it (`access-3`, `upgrade-13`, `input-2`).

## How it showed

While a version was staged, `explain` allowed a flow between shops that the other shop's text denied. `doctor` passed a
hub whose enrollment port was taken, and gave status 2 for an invalid file. An age near 2^64 seconds aborted `nestgate
web`.

## Cause

`explain` selected one text for both shops. `doctor` lacked the port. `humantime` 2.4 panics if the seconds are at their
limit and the nanoseconds add up to exactly one second.

## Fix

Each shop gets its own text. `doctor` checks the port, and reports an invalid file as a finding. Every command parses
durations with one function, which limits their digits.

## Cost

None.

## Tests

`access-3`, `upgrade-13`, `input-2`, `overflowing_duration_is_an_error`.
