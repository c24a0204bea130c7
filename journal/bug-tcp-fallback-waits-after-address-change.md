# The TCP fallback needed 3.9 s after a change of address

Found by independent model testers: `record-15` and `uplinks-10`.

## Cause

When no hub answered, the shop changed its UDP port, but left its TCP connections to their timeout of 1 s and four RTTs.

## Fix

At that moment it also closes both connections of each channel whose urgent one has had no ACK for two RTTs and 100 ms. A
hub that only pauses keeps its connections, because its kernel acknowledges. With that alone, `record-15` had 2.8 and 3.4 s in two
runs. So an idle metered shop also pings 0.7 s sooner on TCP, but at most once a second. Three runs then had 2.3 to 2.99 s, and three of `uplinks-10` 1.9 to 2.4 s.

## Cost

A stall of the whole link for about 0.5 s now costs new TCP and TLS handshakes. An idle metered shop on TCP sends up to 70% more
pings.

## Tests

The two cases, which need an idle machine. The simulator has no TCP.
