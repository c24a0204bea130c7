# A secondary hub kept a connector's reports to itself

Found by an independent model tester: `console-19`.

## Symptom

A shop reached one connector through a secondary hub. A candidate denied 50 of 51 connections there, and was promoted.
Voice loss toward the shop did not show either.

## Cause

The connector reports to the hub of its session, but only the active hub exports a shop's health.

## Fix

A hub that is not active passes `CandidateDenial` to the shop, which adds it to its own report. A secondary hub passes
the voice loss to the shop as `RelayedVoice`, and the shop passes that to its active hub.

## Cost

A gateway of an earlier release counts such a message as a malformed packet, and ignores it.

## Tests

`console-19` and `console-26`.
