# A staged push promoted a candidate that denied traffic, or that no connector had applied

Independent model testers found `console-8`, and the lead behind `staged-2`.

## How it showed

A candidate denied every connection of one canary, and was promoted because another shop lost power meanwhile (`console-8`).
A candidate was also promoted while the connector, cut off from the store, still applied the current text (`staged-2`).

## Cause

Denials went into the same statistical comparison as link faults, although only the candidate can cause one. And the
command asked only for the shops' acknowledgements.

## Fix

One canary with a denial, or with newly rejected uplinks, rolls the push back. Before a promotion, every connector that a hub
reaches must have acknowledged the version. A stopped connector blocks nothing.

The first form rolled back every push after a connector was renamed (`audit-6`), because it acknowledged under the name in
its configuration. Hubs and connectors now acknowledge under the name that the policy gives their key.

## Cost

A connector with a full disk acknowledges nothing, so staged pushes roll back until that is repaired.

## Tests

`console-8`, `staged-2`, `audit-6`.
