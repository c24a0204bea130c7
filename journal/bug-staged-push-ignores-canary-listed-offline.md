# A staged push ignored a canary that its previous hub listed as offline

Script: `runbook-10`.

## Found by

An independent model tester.

## Symptom

The canary worked through a hub that missed the one sample before the push. A candidate that broke it was promoted.

## Cause

The fix for `review-1` left every shop that a hub lists as offline out of the baseline, even while another hub did not answer.

## Fix

Such a canary is watched once it has acknowledged the staged version. Its earlier state is unknown, so all its faults count.
A first fix took any sample that showed it online. A paused hub that resumes shows a stopped shop so, which rolled back a
harmless candidate (`recheck-6`).

## Tests

`recheck-6`, and `canary_that_was_listed_offline_counts_once_it_has_acknowledged`. `runbook-10` passes too. It is not among the regression cases, because
its set-up fails if chance leaves the canary alone on its hub.
