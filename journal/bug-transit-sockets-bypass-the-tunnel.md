# TCP between shops left a connector in clear during a firewall reload

Found by an independent model tester: `access-14`, and `access-17` with `datagrams-21`.

## Symptom

After `nft flush ruleset` on a connector, about 40 packets of a connection between two shops appeared in clear on its
uplink. Without a main-table route to the second shop, such a connection failed with `ENETUNREACH`, and ICMP errors for
shops were lost.

## Cause

A connector's own sockets have the bypass mark, which skips the tunnel's routing table. Only an nftables rule turned
their packets for shops back into the tunnel, and only after a lookup in the main table had succeeded.

## Fix

A connector has two more routing rules per family, which send TCP and ICMP with the bypass mark to the tunnel's table.
That table holds only the shops' prefixes, with unreachable routes below them. The nftables rule remains as the second
barrier.

## Rejected

Giving the sockets the transit mark. A SYN-ACK has the mark of the shared listener, and sockets keep their marks across
a rollback to a release whose rules drop that mark outside a TUN device.

## Cost

Two more rule lookups when such a socket finds its route.

## Tests

The three cases.
