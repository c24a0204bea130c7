# An upgrade discarded datagrams between shops without an error

Found by an independent model tester: `pools-5`.

## Symptom

In 16 upgrades of a connector with eight workers, 7 to 56 datagrams of a call between two shops were neither delivered
nor refused.

## Cause

The errors were made, but lost. The new process reports the datagrams that were on their way between two workers at
once. Such an error takes the reliable control flow only if the session has credit from a confirmed datagram, and the
handover omitted that credit. The error then fell back to a routed packet of a real-time class, which is dropped while
the new session has no path.

## Fix

The handover includes the credit. An upgrade from a release without it can still lose these errors.

## Tests

The case.
