# A short outage closed a shop's last way to its hubs

Found by an independent model tester: `uplinks-14`.

## Symptom

A shop whose uplink from the policy was dead reached its hubs through a removed uplink of its file. After 3 s without
that one too, or after an upgrade, the repair never arrived.

## Cause

An uplink that was neither proven nor in the policy was kept only while its path was up, and nothing opened it again.

## Fix

It stays open until one of the policy's uplinks has reached a hub.

## Tests

`uplink_plan::tests::control_only_uplink_outlasts_an_outage_while_the_replacement_is_dead`, and the script.
