# Access rules skipped flows that were routed on one bridge

## Found

An independent model tester, with `access-18`.

## How it showed

A guest on an isolated port reached a till in another prefix of the same bridge.

## Cause

The exception for bridged frames matched every packet that left by the bridge it came from.

## Fix

It now applies only to frames for another Ethernet address than those of the bridge and its ports.
The first fix omitted the ports, for which the kernel routes too (`rules-3`).

## Rejected

`meta pkttype`: `br_netfilter` makes bridged frames look like the host's. Comparing prefixes misses segments within one
prefix.

## Cost

If a port joins or an address changes while the shop is stopped, frames for that address match the exception until it
starts.

## Tests

`rules-3`, and `access-18`, which also checks that bridged frames pass.
