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

## The host's own traffic

`guard-8` showed it on a shop with an empty disk and no `prefixes`, from a socket with an uplink's address. No internet route
leads to a private address, and services usually have one. So until a version is confirmed, a shop's host sends to none by
an uplink's default route. The cost falls on management over a private uplink, which needs a route of its own.

The guard's copy of the settings was also saved by a process whose reload was then refused (`guard-21`). It is now saved
after the takeover.

## What no rule can do

`guard-20` stays open. Take two shops with the same files and an empty disk, and an application that sends to one public
address. In run A the policy makes it a service, and LEAK-1 forbids the packet. In run B it is the operator's VPN, a captive
portal or the package mirror. Until the policy arrives the hosts are identical, so both must block or both must send. Blocking
takes away the only way to repair a shop behind a NAT whose gateway cannot connect, and stops `nestgate enroll` (SHOP-6).
On a connector's host every address is private, and blocking would also cut off a store member on that host, which must
answer first (STORE-3). `prefixes`, which `init` and `enroll` fill, gives the host the missing fact.

## Tests

`guard-5`, `guard-8`, `guard-9`, `guard-21`.
