# Real-time datagrams never passed a smaller MTU behind the far gateway

Found by an independent model tester: `datagrams-1`.

## Symptom

0 of 50 datagrams of 1,400 bytes crossed a link with an MTU of 1,400 behind the connector, in either family.

## Cause

The gateway wrote each datagram whole, in IPv4 with DF. The router's packet-too-big error goes to the preserved source,
so the gateway's kernel only forwarded it.

## Fix

In IPv4, DF is clear, so routers fragment. In IPv6, the gateway reads the MTU from the error as it passes, and fragments
that flow's later datagrams. The sender still gets the error.

In a pool, the error must pass the connector that has the flow.

## Failed and rejected attempts

`IPV6_MTU` on the raw socket changed nothing (0 of 50): the kernel did not fragment a packet that fits its interface.
Always fragmenting at 1,280 bytes was rejected, because firewalls drop fragments.

## Cost

In IPv6, the first datagram that is too large is lost, as with plain routers, and again after an upgrade.

## Tests

The case: 50 of 50 in IPv4, and 49 of 50 in IPv6.
