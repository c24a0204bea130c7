# Routed packets kept their source with `preserve_source = false`

Found by an independent model tester: `connectors-11`.

## Symptom

In a data centre without a route to the shops, TCP and RTP worked, but DNS and SIP got neither an answer nor an error.

## Cause

Only proxied flows read the setting. Routed packets went to the TUN device unchanged.

## Fix

With that setting, the kernel masquerades the flows that come from a TUN device.

A reply must keep its address, but the kernel can take it for a new flow: it forgets a UDP flow sooner than the gateway
does, and in a pool the request can have entered another connector. So the gateway sends replies through a raw socket.

## Cost

Such a gateway needs connection tracking, and the kernel's timeouts apply to translated flows.

## Tests

The case, and `pool-4` for replies.
