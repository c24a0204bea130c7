# One IPv6 prefix stopped the rules of a host without IPv6

## Found

An independent model tester, with `input-10`.

## How it showed

After an import of another shop with an IPv6 prefix, a host with `disable_ipv6=1` acknowledged no version, sent a new
IPv4 service in clear, and exited at each start.

## Cause

The kernel answers `EACCES` for an IPv6 route on a device without IPv6. The update stopped at its first error, before
the IPv4 routes and the nftables table, and that error was fatal at a start.

## Fix

That answer is accepted for every IPv6 route: such a device forwards no IPv6, and the unreachable route below it
remains. An update now tries every route and both barriers, and reports the first error afterwards. A start fails only
if `nft` refuses even an empty table, so no stored value ends a gateway before it can fetch a correction.

## Rejected

Reading `disable_ipv6`: it is a setting of each device, and can change at any time.

## Cost

None.

## Tests

`input-10`.
