# The reverse-path filter dropped ICMP errors on the TUN device

Found by an independent model tester: `datagrams-11`.

## Symptom

With `rp_filter=1` on a shop, none of 400 lost datagrams drew an error.

## Cause

The errors come from a router's or the connector's address, which is not routed through the TUN device.

## Fix

Shops and connectors make the filter loose on their TUN devices, and give them the address 127.110.103.1 with host
scope.

## Failed and rejected attempts

The loose filter alone changed nothing: on an interface without an address, it is as strict.

## Cost

That address appears on the device wherever a filter is on.

## Tests

The case.
