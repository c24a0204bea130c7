# The host's own applications sent in clear before the first policy

## Found

The journal ([fail-closed](fail-closed.md)) listed it, and `guard-3` reproduces it. An independent model tester found
the related `access-16`.

## How it showed

On a shop with an empty disk, payload from the host to a service outside `prefixes` followed the default route. The
addresses of `[fallback]` were not intercepted at all, so it carried no payment.

## Cause

The forwarding block does not cover the host's own packets, and the rules never read `[fallback]`.

## Fix

An application on a shop's host must have a LAN address to use the tunnel. Until a version is confirmed, TCP connections
and UDP from any address that is not the uplink's own are refused on the uplinks, except for DNS, DHCP and NTP. The
addresses of `[fallback]` count as `prefixes`.

## Rejected

Blocking all of the host's traffic locks out the operator and the package manager. A routing rule as a second barrier
also fails the reverse-path lookup of the hubs' answers on a host with one interface.

## Cost

What remains: this rule has one barrier, and needs the uplink's name or default route. A packet with the uplink's own
address, or from a connector's host, to an address that no file and no policy has named yet cannot be told from one for
the internet.

## Tests

`guard-3` and `access-16`.
