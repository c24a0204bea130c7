# A marked reply stayed routed if its sender may open no flows

Found by an independent model tester: `realtime-5`.

## Symptom

With access rules that let only the shop open flows, a server's answers with DSCP 46 were routed as bulk, and arrived up
to 0.44 s old.

## Cause

The class of a reply was looked up by authorizing it as an opening.

## Fix

If that direction is denied, the rules alone give its class. The flow's permission remains that of its opener.

## Cost

One more decision per routed reply.

## Tests

The case; `marked_reply_makes_a_flow_real_time_before_a_later_rule`.
