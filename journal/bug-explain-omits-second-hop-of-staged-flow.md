# `explain` omitted the second hop of a flow between a canary and another shop

Found by an independent model tester: `console-17`.

## Symptom

A candidate made a flow between shops voice, and only the opener was a canary. `explain` said "dropped at 150 ms", but
the second hop was bulk, and datagrams arrived 590 ms old.

## Cause

Each hop uses the text of its own shop. `explain` computed both decisions, and printed only the opener's.

## Fix

`explain` prints the other hop if its class differs, and promises the age limit only if both hops have it. Sending the
class with the opening was rejected: it would apply the candidate to a shop that is no canary.

## Tests

`console-17`.
