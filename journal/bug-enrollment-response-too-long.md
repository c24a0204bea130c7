# No device could enroll under a policy with many prefixes

An independent model tester found it (`store-18`, `input-4`).

## How it showed

With about 4,000 service prefixes, `enroll` failed after the hub had recorded the key and revoked the previous device's.

## Cause

The response was one Noise message, which holds 65,535 bytes.

## Fix

A longer response follows the handshake in transport messages. Shorter ones are unchanged. Cutting or summarizing the
list was rejected: the prefixes are the shop's guard before its first policy.

## Cost

Under such a policy, the hub and the enrolling device both need this release.

## Tests

`store-18`, `input-4`.
