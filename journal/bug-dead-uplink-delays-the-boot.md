# One dead uplink delayed a shop's start by two minutes

Found by an independent model tester: `package-3`.

## Symptom

A shop's host booted while its fiber had no carrier. LTE worked, but the gateway started 120 s later.

## Cause

The unit waited for `network-online.target`, which waits for every link.

## Fix

Shops and connectors start after `network.target`. Hubs and etcd bind fixed addresses, and still wait.

## Tests

The script.
