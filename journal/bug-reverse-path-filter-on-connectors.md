# A connector's reverse-path filter dropped refusals and requests

Found by an independent model tester: `sockets-4`, `sockets-5`.

## Symptom

- With `interfaces` and any `rp_filter`, a connection to a closed port of another shop hung.
- With a strict filter, a server on a pooled connector's host was unreachable through the other connectors.

## Cause

The reset for a transit socket was written to the TUN device, where the filter took it for a martian. The other connectors'
packets arrive on a data-centre interface with a device's address, which the host routes to its TUN device.

## Fix

A reset for a shop's address goes to the dispatcher, like any other packet between shops. In a pool, a strict filter becomes
loose on the interfaces that lead to the services.

## Cost

Those interfaces then accept any source to which the host has a route.

## Tests

The cases.
