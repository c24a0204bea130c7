# Guests and the uplink's router could use a forward

Found by an independent model tester: `clients-8`.

## Symptom

With `interfaces` set to the tills' LAN, a guest and the uplink's router reached the payment server through a forward on
the gateway's LAN address.

## Cause

Interfaces were checked only for intercepted destinations. Linux accepts a packet for a local address on any interface.

## Fix

An input chain applies the same check to each forward's address and port.

## Cost

A forward on a host with `[intercept]` no longer serves an uplink or an unlisted interface. The check is only in
nftables, so it lapses during a firewall reload, and a host without `[intercept]` has none.

## Tests

The case.
