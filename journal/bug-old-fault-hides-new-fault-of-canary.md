# A canary's old fault hid a new one

Found by an independent model tester: `console-18`, and a lead that became `console-25`.

## Symptom

A canary was `failing` before a staged push, and recovered. The candidate then stopped its bulk traffic, and was
promoted. A canary with one failed payment before the push likewise hid a candidate that failed every second payment.

## Cause

The watch ignored every fault below the earlier level, and every fault that the shop had already had.

## Fix

An old fault covers only itself and its lesser form. The watch also follows the count of failed payments: one that fails
over 12 s after the shop's acknowledgement is new, because a shop waits 10 s for an answer.

## Tests

`console-18`, `console-25`, and `old_fault_covers_only_its_lesser_form_and_earlier_payments`.
