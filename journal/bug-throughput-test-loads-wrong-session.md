# A throughput test loaded the wrong session

Found by an independent model tester: `console-2`, `console-21`.

## Symptom

`diagnose throughput` failed while one connector of a pool was silent, and printed 0.0 Mbit/s with status 0 if the first
session used a secondary hub.

## Cause

The shop loaded its first session that had ever connected, and the test read the path to the active hub.

## Fix

The shop loads a session that the active hub carries, and whose connector that hub reaches. It counts the test packets
of all sessions, so a change of session does no harm.

A lead of the same tester said that the command fails if its relay hub dies between two operations. It now asks all hubs
as soon as that one fails.

## Tests

`console-2`, `console-21`, `exchange_uses_another_hub_if_the_previous_relay_fails`.
