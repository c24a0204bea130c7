# A change of a hub's `workers` left sessions without a leg

Found by an independent model tester: `connectors-2`.

## Symptom

After a push that raised `workers`, the shops whose worker had stayed the same got nothing from any connector.

## Cause

The connector replaced all legs of that hub, and cleared each session's leg. Only a new attachment set it again, and
those shops had no reason to send one.

## Fix

The legs to the workers that remain are kept. A session without a leg takes the one on which the hub of its attachment
next speaks for the shop, which covers a hub that one push removes and the next adds again.

## Tests

`hub_entries::connector_keeps_its_sessions_through_the_removal_and_return_of_a_hub`, and the script.
