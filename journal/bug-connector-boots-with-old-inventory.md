# A connector with an old disk sent newer shops' traffic in clear

A model found it by reading the rules (`guard-5`, `guard-8`).

## How it showed

The host booted with a disk from before an import, while the store was down. Packets for the new shop followed the
default route.

## Cause

Any inventory on the disk ended the forwarding block, although the disk can be old.

## Fix

After a boot, only an inventory from the store ends the block. Guard routes without the block show that the kernel has had
one since the boot, so a restart of the connector alone blocks nothing.

## Cost

After a boot, a connector's host forwards nothing outside the tunnel until the store answers. A reviewing model saw that
members which reach each other through that host would then never form a quorum, so the addresses that the connector dials
are exempt (`guard-9`).

## What no rule can do

`guard-8` stays open: the host's own traffic, from an address that is no LAN's. Take two hosts with the same files and an
empty disk, and an application that sends to one address. In one deployment the policy makes that address a service, and
in the other it is the operator's VPN or the package mirror. Until the policy arrives, the hosts are identical, so both
must block or both must send. Blocking takes away the only way to repair a shop behind a NAT whose gateway cannot
connect. `prefixes`, which `init` and `enroll` fill, gives the host the missing fact.

## Tests

`guard-5`, `guard-9`.
