# A bridge with connection tracking discarded IPv6 real-time datagrams

Script: `edges-1`. It was a regression from the fix of `datagrams-2`.

## Found by

An independent model tester.

## Symptom

Every IPv6 real-time datagram whose checksum no device had verified vanished on its second pass, through `lo`, and
counted in `Udp6InCsumErrors`.

## Cause

Connection tracking leaves a sum over the whole packet in the socket buffer. In the input hook, `dup` lowers the hop
limit and not that sum, and UDP trusts a sum that software has computed. In IPv4 the new header checksum cancels the
change.

## Fix

The rule raises the hop limit by one first, which does not touch the stored sum either. The copy therefore has the
original bytes. nftables has no addition, so a map of 256 entries does it.

## Tests

`edges-1`.
