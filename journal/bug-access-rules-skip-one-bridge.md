# Access rules skipped flows that were routed on one bridge

## Found

An independent model tester, with `access-18`.

## How it showed

A guest on an isolated port reached a till in another prefix of the same bridge.

## Cause

The exception for bridged frames matched every packet that left by the bridge it came from.

## Fix

It now applies only to frames for another Ethernet address than the bridge's.

## Rejected

`meta pkttype`: `br_netfilter` makes bridged frames look like the host's. Comparing prefixes misses segments within one
prefix.

## Cost

If the bridge's address changes while the shop is stopped, routed frames match the exception until it starts.

## Tests

`access-18`, which also checks that bridged frames pass.
