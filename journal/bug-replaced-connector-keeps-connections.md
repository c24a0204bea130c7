# A connector whose key was replaced kept its servers' connections

Found by an independent model tester: `sockets-12`.

## Symptom

A push gave a running connector's entry a new key. The tills were reset, but the servers' ends stayed open.

## Cause

A connector that did not find its key in the policy kept its previous name, and that name was still in the service.

## Fix

Without an entry for its key, a connector belongs to no service, so the push denies all its flows.

## What remains

The far end of a connection between two shops gets its reset only once the connector with the new key runs, because a reset
needs that one's denial. `policy status` counts the old process's acknowledgement under its configured name.

## Tests

The case.
