# Connectors on bridges delivered flooded datagrams twice

Found by an independent model tester: `datagrams-19`.

## Symptom

After a switch had forgotten its MAC table, 200 of 200 datagrams arrived twice.

## Cause

Inside a bridge, prerouting also sees the frames for other hosts, and the NFLOG rule took them.

## Fix

Prerouting now only marks a datagram. It reaches the gateway from the input hook, which the bridge passes only its own
frames to ([the mechanism](bug-bridge-corrupts-datagrams.md)).

A frame for a service's or a shop's address that a gateway's bridge would only forward between two of its ports is still
dropped by the guard, and a flooded SYN still reaches both connectors, where it counts as a retransmission.

## Failed and rejected attempts

`meta pkttype host` was rejected from memory of the kernel's source, not tried: `br_netfilter` presents every frame as
`PACKET_HOST` to the IP hooks.

## Cost

None beyond that of the mechanism.

## Tests

The case.
