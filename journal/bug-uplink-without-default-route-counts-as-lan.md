# An uplink without a default route counted as a LAN

Script: `sockets-13`.

## Found by

An independent model tester.

## Symptom

A shop had no `interfaces`, and an uplink with only a `bind_address`. While that had no default route, a datagram from
it reached a till, and through a forward a server.

## Cause

Such an uplink was known only by its default route.

## Fix

The interface that has a `bind_address` is an uplink too, unless `interfaces` lists it or the address is in the shop's
own prefixes.

## Tests

The case.
