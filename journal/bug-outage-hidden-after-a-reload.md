# `history` hid an outage after a reload

Script: `upgrade-2`.

## Found by

An independent model tester.

## Symptom

After `upgrade`, a shop that went offline kept "healthy" as its last event.

## Cause

`remove_false_outages` kept an offline event only if its attachment counter equalled that of the last "active hub
changed". An upgrade raises the counter without that event, and the event can be lost.

## Fix

An offline event is dropped only with evidence of a later attachment: a higher counter, the same counter at another hub,
or a restart of the shop, which resets the counter, within the 200 s in which a former hub can still report. Logging an
event at the upgrade would not have covered lost events or shops of earlier releases.

## Tests

`upgrade-2`, and `outage_is_dropped_only_after_a_later_attachment`.
