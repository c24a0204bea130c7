# A connector kept the routed flows of a service that a push had moved

Found by an independent model tester: `retest-4`. `23df9d0` has it too.

## Symptom

After a push gave a service another connector, a server's open routed flows toward shops were denied while it kept sending.

## Cause

The former connector claimed each tracked flow in the pool's lookups, without asking whether it may still carry it. Each
denied packet refreshed the entry.

## Fix

It no longer claims a flow that the policy allows only through other connectors. It still claims one that is denied
altogether, so that its replies cannot open it elsewhere.

## Cost

One more policy decision per routed packet at a connector. Its time was not measured.

## Tests

The case.
