# A firewall reload refused new IPv6 connections

Script: `edges-7`.

## Found by

An independent model tester.

## Symptom

Between `nft flush ruleset` and the repair, `connect()` to an open port got ECONNREFUSED. IPv4 only waited for a
retransmission.

## Cause

The worker injected the accepted SYN while no TPROXY rule existed. It found no listener, and IPv6 sends a reset even
from an address that is not local.

## Fix

Before it injects an IPv6 SYN, the worker asks the kernel whether the table exists. If not, it leaves the SYN to its
retransmission.

Another model tester found that this missed the whole transaction that restores the table (`endpoints-5`): 81 of 7,023
connections were refused in 15 reloads with 4,200 shops. That transaction first creates and deletes an empty table, which the
kernel reports as present until the commit. The worker now asks for the chain with the TPROXY rules.

## Cost

One netlink request per IPv6 connection. A flush in the microseconds between that request and the injection still draws
a reset.

## Tests

`edges-7`. Its first part must pass. Its second part can still meet that race, and is marked as open.
