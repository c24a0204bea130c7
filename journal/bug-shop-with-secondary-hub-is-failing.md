# A shop with a secondary hub was `failing`

Found by an independent model tester: `console-20`.

## Symptom

In a partition between sites, a shop whose services all worked had "reaches no connector of a service".

## Cause

The shop asked only its active hub whether each connector is reachable.

## Fix

It asks the hub that carries each session.

## Tests

`console-20`.
