# Shops kept leaving a hub after its overload had ended

Found by tracing why the simulated `overload-move` had a `hub_peak_to_mean` of 1.48 to 1.54, against a limit of 1.5.

## Symptom

The overload of the first hub ended once 17 of 32 shops had left. Ten more left in the next 11 s, so the second hub had 27.

## Cause

A shop on a full hub plans its move for a random time in 2 to 20 s, and cancels it when the overload ends. A shop that
preferred the other hub kept that plan as its ordinary return, which should take 10 to 60 s.

## Fix

When the overload ends, the earlier plan applies again. The scenario now has 1.05 to 1.31 on its own seed and seeds 1 to 7.

## Tests

`return_keeps_its_time_if_an_overload_ends_before_the_move` and `scenarios/overload/overload-move.toml`.
