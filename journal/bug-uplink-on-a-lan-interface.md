# A policy could make an uplink of a shop's LAN

Found by an independent model tester: `uplinks-13`.

## Symptom

With the default `interfaces`, a pushed `[[uplink]]` on the LAN's interface stopped all of that LAN's traffic, and the
shop acknowledged the version. So did one on `lo` or on a TUN device of the gateway.

## Cause

The check knew only the interfaces that the shop's file lists.

## Fix

The shop also rejects a new uplink on `lo`, on its own devices, and on an interface with a route within its own prefixes.
An interface that is an uplink already stays valid, so that a wrong prefix in the inventory cannot remove it. A LAN that
has no route when the version arrives is not recognized.

## Tests

`uplink_plan::tests::interface_of_a_lan_or_of_the_host_does_not_become_an_uplink`, and the script.
