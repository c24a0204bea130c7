# ICMP errors and packets for unrouted LAN addresses left in clear

## Found

An independent model tester, with `access-6`, `access-19` and `access-24`.

## How it showed

A refusal quoted up to 548 bytes of a payment on the uplink, if its sender's address had no route to the LAN, or a route
through the uplink. Packets for a LAN that was down left during a firewall reload.

## Cause

The shop's own prefixes had one barrier, which a stopped shop lacked in its output chain. Other sources had none.

## Fix

Routing rules are the second barrier of the own prefixes: they use the main table without its default routes, and are
unreachable otherwise. That needs no update when a LAN goes down. The parts for which an uplink has the best route are
unreachable in a table of their own.

The table drops tunnel traffic from a foreign source that is not routed to its input interface. A routing rule also
sends the host's refusals only to addresses within the shop. It matches their type and code as a destination port, which
is where the kernel keeps them in a lookup.

A lead of the same tester had the same cause: during a reload, packets from an uplink reached the TUN device. A routing
rule now refuses the intercepted prefixes for the uplinks and the unlisted interfaces of a shop.

## Rejected

Copies of the LAN routes: the kernel deletes them with the link, and a stopped gateway does not restore them. A rule
with the action `unreachable`: it also fails the lookup of an uplink's next hop inside an own prefix.

## Cost

A device with an address that the shop does not route to its LAN gets no ICMP error. The shop's host sends no
host-unreachable errors to the internet; port-unreachable and MTU errors still pass.

## Tests

The three cases; `guard-2` removes each barrier, in both families.
