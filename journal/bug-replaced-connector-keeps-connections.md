# A connector whose key was replaced keeps its servers' connections

Found by an independent model tester: `sockets-12`. This bug is open.

## Symptom

A push gave a running connector's entry a new key. The tills were reset, but the servers' ends stayed open.

## Cause

A connector that did not find its key in the policy kept its previous name, and that name was still in the service.

## Failed attempt

Without an entry for its key, a connector belonged to no service, so the push denied all its flows. It then also denied
the openings that arrived before the shop had the version: `clients-7` got `ECONNREFUSED` in 3 of 7 runs. That is worse
than the bug, so it was undone.

## Next step

End the open flows, and refuse new ones with a reason after which the shop tries the next connector.

## Tests

The case, which is expected to fail.
