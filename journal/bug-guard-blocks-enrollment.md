# The guard blocked enrollment at hubs with private addresses

Script: `review-9`. It was a regression of the fix for `guard-8`.

## Found by

An independent model tester.

## Symptom

With the guard installed and no stored policy, `enroll` got "No route to host".

## Cause

The guard exempted only the hubs of the stored policy from its block of private addresses.

## Fix

It also exempts the IP addresses of the configuration's hubs.

## Limits

A hub that has only a DNS name there, or that only the token names, stays blocked until `nestgate cleanup`.

## Tests

The case.
