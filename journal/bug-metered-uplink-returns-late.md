# Beside a satellite, calls resumed late after metered LTE returned

Found by an independent model tester: `ledger-2`.

## Symptom

After an LTE outage of 100 s, calls stayed refused for up to 9 s more.

## Cause

The pings on a failed path slow down to its keepalive, which is 18 s for a metered uplink that only voice depends on.

## Fix

While the shop has traffic, a failed uplink that any class depends on gets the keepalive of payments, about 2 s.

## Cost

Those pings count against the budget: about 5 MB per day of such an outage.

## Tests

The case; `call_beside_a_satellite_resumes_soon_after_the_modem_returns`.
