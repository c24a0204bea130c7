# A second upgrade dropped the policy that the first had imported

Found by the fuzzer, on seed 70822 of the family `overlap`, which upgrades a shop twice at one instant.

## Symptom

A flow was reset as denied.

## Cause

A gateway exported its policy only if a version was in force. An imported policy comes into force in the worker's first
iteration, so an export before that had the sessions and no policy. The third process denied the connector's openings until a
hub had confirmed a version.

A real gateway [refuses](bug-second-upgrade-during-the-watch.md) a second `upgrade` that early. It does not refuse `--take-over`,
but that would have to complete its set-up before the worker's first iteration. The reset was not seen on real processes.

## Fix

An imported policy is exported too, by shops and connectors.

## Tests

`two_upgrades_at_one_instant_reset_no_flow` runs the seed.
