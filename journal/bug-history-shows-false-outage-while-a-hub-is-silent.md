# `history` showed a false outage while a hub did not answer

Script: `trust-12`.

## Found by

An independent model tester, by reading the code after `console-3`.

## Symptom

A shop had moved to a hub that the operator could not ask. Its history ended with `offline`, while its traffic passed.

## Cause

The hub that a shop has left logs it as offline. The merge drops that event only if it sees the later attachment, which is
in the history of the later hub.

## Fix

While a hub does not answer, such an event has the health `unknown`, as in `status --fleet`. It stays `offline` if the
attachment counter of the shop's next event leaves no room for an attachment in between. Dropping the event would have
hidden real outages.

## Cost

While a hub does not answer, a real outage that lasts, or that a restart of the shop ended, shows as `unknown` too.

## Tests

The case, and `outage_is_unknown_unless_the_next_event_excludes_another_attachment`.
