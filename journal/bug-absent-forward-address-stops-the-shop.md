# A LAN without a carrier stopped the whole shop at boot

Script: `admin-6`.

## Found by

An independent model tester.

## Symptom

A forward listened on the address of a LAN whose switch was off. The gateway exited every second, and the tills on the
other LAN got no payment through.

## Cause

systemd-networkd assigns no address without a carrier, and the failed `bind` was fatal.

## Fix

Forwards and `metrics_address` bind an absent address with `IP_FREEBIND`, and log a warning. A reload still refuses a
new absent address, because the old process then continues.

## Tests

`admin-6`.
