# A starting connector reset connections to its forwards

Found by an independent model tester: `clients-5`.

## Symptom

With two workers, 13 of 486 connections that forwards had accepted right after a start were reset.

## Cause

Without an inventory, worker 0 opened every forward. It then denied the connections for other workers' shops, until it
closed the listener with its backlog, and the right worker bound the port again.

## Fix

All workers share one socket per TCP forward, which stays open. Only the worker of the forward's shop accepts, and none
before it has the inventory.

## Cost

A new connection to a forward wakes every worker once.

## Tests

The case.
