# A connector whose key was replaced kept its servers' connections

Found by an independent model tester: `sockets-12`.

## Symptom

A push gave a running connector's entry a new key. The tills were reset, but the servers' ends stayed open.

## Cause

A connector that did not find its key in the policy kept its previous name, and that name was still in the service.

## Failed attempt

Without an entry for its key, a connector belonged to no service, so the push denied all its flows. It then also denied
the openings that arrived before the shop had the version: `clients-7` got `ECONNREFUSED` in 3 of 7 runs. That is worse
than the bug, so it was undone.

## Fix

Such a connector ends its flows and refuses new ones with the reason of a drain, `shutdown`. The shop then opens a connection
that has no answer yet on the next connector. Shops of earlier releases know that reason.

## What remains

The far end of a connection between two shops gets its reset only once the connector with the new key runs, because a reset
needs that one's denial. `policy status` counts the old process's acknowledgement under its configured name.

## Tests

`sockets-12`, `clients-7`, and `connector_with_a_replaced_key_ends_its_flows_and_passes_on_new_ones`, in which only the
connector has the version.
