# A push gave the routes back to a frozen connector

Found by an independent model tester: `sockets-3`, `sockets-16`.

## Symptom

A connector froze, and the next took its shops with metric 9. When a push removed the frozen one, or added another that a shop
ranked first, the running connector published 10. That tied with the frozen one's routes, and BGP chose those for some shops.

## Cause

A connector lowered its metric only for failed connectors that the present policy put before it. Hubs reported a frozen
connector only if it had lowered its own metrics, and a connector forgot such a report with the policy's entry, or in a reload.

## Fix

Hubs report every frozen connector, and all others then lower their metrics by at least one, whatever the order. A connector
keeps the report of a removed one, and hands its reports over in an upgrade.

## What remains

A connector that starts after the removal, or after a restart of all hubs, does not know the frozen one, and neither do the hubs. End a frozen process when
you remove it. After nine freezes in turn without a moment in which all run, the metrics reach 1 and tie.

## Tests

The cases.
