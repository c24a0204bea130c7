# A shop kept a hub that answered only on an uplink denied to payments

Found by an independent model tester: `uplinks-19`.

## Symptom

A link rule kept payments off the faster uplink. The active hub became unreachable through the slower one, where the
standby still answered. No payment passed while the fault lasted.

## Cause

The shop compared no hubs on an uplink while the active hub answered on another that was as fast and as cheap.

## Fix

The other uplink must also permit every class that the failed one permits, by link rules and by budget.

## Tests

`failover::tests::hub_that_fails_on_lte_is_left_only_if_a_class_may_not_use_fiber`, and the script.
