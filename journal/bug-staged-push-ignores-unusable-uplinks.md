# A staged push took an unusable uplink for a working one

Found by an independent model tester: `console-24`.

## Symptom

A candidate left real-time video only a satellite. Every datagram was refused, and the candidate was promoted.

## Cause

A flow counted as carried if the text permitted the kind of any uplink.

## Fix

The shop also checks that an uplink of that kind is fast enough for a real-time flow, does not shed the class, and has
not been down since the push. A failure during the watch does not count, so that a short outage does not roll back an
intended link rule.

## Tests

`console-24`, and `candidate_that_leaves_a_call_only_an_unusable_uplink_is_reported`.
