# An idle shop reset live connections after it had missed one announcement

Found by an independent model tester: `record-7`.

## Symptom

A connector paused for a few seconds, and a metered downlink lost 0.4 s of packets when it resumed. The idle shop reset
its connections 30 s after the pause had begun.

## Cause

A hub announced a connector's state twice, 30 ms apart, and a quiet shop asks only every 120 s. The timeout then acted on
a report that was 30 s old.

## Fix

A hub repeats every announcement until the shop's next query, which the shop sends when a state has changed. That also
covers a missed failure or drain. The timeout needs an answer that is newer than its expiry.

## Cost

One query per shop for each change of a connector's state. An idle shop of an earlier release does not send it, and
gets about two answers a second for up to 120 s.

## Tests

The script.
