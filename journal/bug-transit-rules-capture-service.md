# A connector's `prefixes` over a service stopped all TCP

## Found

An independent model tester, with `rules-4`. It was a regression from the routing rules for TCP between shops.

## How it showed

With `prefixes = ["10.0.0.0/8"]` on the connector, no connection passed.

## Cause

Those rules led the connector's own sockets to the table of all intercepted prefixes, which then included the servers.

## Fix

They have a table of their own, with only the inventory's prefixes.

## Cost

A connector has each shop's route once more.

## Tests

`rules-4`, `access-14` and `access-17`.
