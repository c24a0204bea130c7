# Answers with the gateway's mark left on the uplink in clear

Scripts: `sockets-18`, `sockets-19`.

## Found by

An independent model tester.

## Symptom

A UDP forward answered a client from the tunnel unencrypted, through the default route. With `fwmark_reflect=1`, the
kernel's ICMP errors did so too, with the payload that they quote.

## Cause

Both barriers let every packet with the gateway's mark pass. A forward's socket had that mark, and the kernel can copy
it to an answer.

## Fix

A forward's socket has no mark, so both barriers apply to it. In the output hook, a marked packet for the far side of
the tunnel loses its mark and is intercepted, unless it belongs to the control channel. A shop rejects one that a later
translation has made such a packet.

## Limits

Between `nft flush ruleset` and the repair, a marked ICMP error can still take the default route. That needs
`fwmark_reflect=1`, or a forward that refuses a client from the tunnel.

## Tests

The two cases.
