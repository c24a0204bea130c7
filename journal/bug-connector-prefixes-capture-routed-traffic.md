# A connector's `prefixes` over a service stopped its routed traffic

Scripts: `edges-4` and `filter-3`. It is the remainder of `rules-4`.

## Found by

An independent model tester.

## Symptom

With `prefixes = ["10.0.0.0/8"]` and the service 10.0.0.0/16, DNS, SIP and the resets of refused connections never
reached the data centre.

## Cause

What a worker writes to its TUN device has no mark, so the route of the configured prefix led it back there.

## Fix

A connector takes each service with a longer prefix out of its `prefixes`. The inventory's shops stay intercepted within
it. A service that covers or equals a configured prefix is not taken out, because that would remove the guard that the
setting asks for.

The first version missed the services of a staged candidate (`filter-3`).

## Tests

`edges-4` and `filter-3`.
