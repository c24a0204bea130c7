# An uplink inside the shop's own prefix ignored ARP

## Found

An independent model tester, with `rules-1`. It was a regression from [the routing
barrier](bug-icmp-error-quotes-payload.md) of the own prefixes.

## How it showed

With a reverse-path filter, the host did not answer its carrier's router, and streams stalled for 25 s.

## Cause

The filter looks up the sender of an ARP request, and met the unreachable route for the uplink's subnet.

## Fix

Lookups with an uplink's own address as their source skip that route.

## Rejected

A throw route for the next hop would open that address for forwarded packets too.

## Cost

A host application that binds the uplink's address has only the nftables barrier toward that subnet.

## Tests

`rules-1`.
