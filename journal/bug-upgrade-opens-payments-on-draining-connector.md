# An upgraded shop opened forwarded payments on a draining connector

Found by an independent model tester: `recovery-6`. The fix of `streams-10` caused it.

## Symptom

When a shop was upgraded during its connector's drain, forwarded and early-accepted payments were reset for the first
round trips.

## Cause

The new process starts on a connector with which it has a session, before a hub has reported the drain. That connector
served such openings only for the first 2 s.

## Fix

A drain serves them until its last 20 s, which remain for them to finish. With the default timeout of 30 s that is 10 s,
so the fix is partial: a later upgrade still meets the refusal. The next step is to hand over each service's current
connector, or to open a refused flow again with its buffered bytes.

## Cost

Forwarded connections can prolong the drain of a service's only connector.

## Tests

The case.
