# With breakout, the internet reached the tills

## Found

An independent model tester, with `access-2`.

## How it showed

UDP reached a till through a port forward of the host, through a routed IPv6 prefix, and in a NAT flow from before the
push.

## Cause

Only what arrived on a LAN was diverted. Packets from an uplink followed the main table. The diversion also had no
second barrier.

## Fix

With breakout, the forwarding block stays in force, and each inner interface is exempt from it. An uplink is exempt only
for subnets that belong to no LAN, such as those of the host's containers. So an uplink that appears later is blocked
too. A forward chain refuses both directions as the second barrier.

## Rejected

One `prohibit` rule per uplink: it misses a renamed or new uplink of a stopped shop.

## Cost

An interface that appears while the shop is stopped forwards nothing until it starts.

## Tests

`access-2`; `guard-2` removes each barrier.
