# Replacing a connector's key refused new connections

Found by an independent model tester: `clients-7`.

## Symptom

A push replaced the key of a shop's connector. The connections that waited for their answer got `ECONNREFUSED`.

## Cause

The shop ended that session's flows as denied, and a denial is not tried again.

## Fix

A stream without an answer is opened again if the new version still allows it. That also holds when its connector has left
the service.

## What remains

A connector that applies its own removal from a service before a shop does still denies that shop's opens until then.

## Tests

The case.
