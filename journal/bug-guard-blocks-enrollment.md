# The guard blocked enrollment at hubs with private addresses

Scripts: `review-9` and `trust-11`. It was a regression of the fix for `guard-8`.

## Found by

An independent model tester.

## Symptom

With the guard installed and no stored policy, `enroll` got "No route to host".

## Cause

The guard exempted only the hubs of the stored policy from its block of private addresses.

## Fix

It also exempts the IP addresses of the configuration's hubs. The guard cannot know a hub that has only a DNS name there, or
that only the token names. So `enroll` repeats a rejected connection with the gateway's own packet mark and
priority. Without the priority, a guarded prefix that contains the hubs still blocked it (`recheck-5`).

## Limits

That mark needs `CAP_NET_ADMIN`, like the `nestgate cleanup` that was needed before. A running shop intercepts the
connection to a hub inside a service's prefix, so stop it first.

## Tests

The three cases.
