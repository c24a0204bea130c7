# A hub failure discarded routed UDP between shops silently

Found by an independent model tester: `journey-12`.

## Symptom

The called shop's uplink was down, and the sender's hub was paused twice. Of 50 datagrams a second, 104 to 127 were neither
delivered nor refused.

## Cause

The connector confirms a routed datagram before the second hop. The error for a loss there was
[reliable](bug-second-hop-refusal-is-lost.md) only for proxied flows. For a routed flow it was a routed packet without a receipt.

## Fix

These errors travel on the control flow too, at most one per confirmed datagram.

## Cost

The control flow precedes voice, and bulk UDP has no rate limit. So each shop gets at most 200 such errors a second, with bursts
of 100. Further ones are routed packets, which a hub failure can still lose. So are all errors toward a shop of an earlier release.

## Tests

The case, and `errors_for_routed_datagrams_survive_an_outage_and_have_a_rate_limit`.
