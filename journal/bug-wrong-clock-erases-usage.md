# A wrong clock erased the month's usage

Found by an independent model tester: `uplinks-5`, and `filter-7` in the first fix.

## Symptom

A shop booted with a clock that was months behind. When NTP corrected it, the count restarted, and bulk used an uplink
whose budget was spent.

## Cause

A step back by more than one month was stored as the present month, so the correction began a new one. A clock that was
briefly ahead erased the count too.

## Fix

A clock that is behind changes nothing. A step forward starts a month, but the record keeps the previous four, one of which
continues if the clock returns to a time after the step. A month that is wrong in any other way ends when the clock
reaches its next month. The first fix required a running gateway at that moment, so a shop that was off each night kept
its count for years.

Two other miscounts are fixed with it. An interface's bytes from a stop across the start of a month were dropped, and now
count in the new month. An interface that vanished and returned with its counters, as in a rename, was counted twice.

## Cost

While a clock is wrongly ahead, the budget starts from zero. The bytes of that time count in both months.

## Tests

The cases; `wrong_clock_loses_no_count_and_holds_no_month`, `interface_counts_across_reboots_and_new_devices`.
