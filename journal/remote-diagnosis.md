# Diagnosis from the centre

## Problem

A shop's own status, a test of one uplink and a packet capture each needed a shell on a box behind NAT.

## The way to the shop

| option | verdict |
| --- | --- |
| a stream through a connector | Reliable and encrypted already, but it needs a connector and a confirmed policy, whose absence is what one diagnoses. The operator also has no address for connectors. |
| plain messages from the hub, behind the status token | A hub could then capture a LAN's headers and spend a metered budget, which `docs/trust.md` denies it. |
| a signed command with an expiry time | Shops have no trusted clock, and the hub would read the result. |
| Noise NK between operator and shop, relayed by any hub | **Chosen.** The signature covers the handshake's hash, so it needs no clock and cannot be replayed. |

All state is at the two ends, so a capture continues when its hub is killed. The operator pulls the result, with the parts per round trip
that a policy download has; 1,000 packets (84 kB) took 3 s in all at an RTT of 20 ms. The cost is that a help desk needs the signing key
for a shop's own status.

## The throughput test

| option | verdict |
| --- | --- |
| padding from the outer layer, between shop and hub | needs a second rate controller, which the design forbids |
| a bulk stream, with the class pinned to the uplink | moves real bulk onto an uplink that the policy may deny it |
| padding from the session's scheduler, below bulk | **Chosen.** It measures what the real controller gets. |

The load is a lease of 0.5 s that the test renews, so it ends if either end does.

| link, in namespaces | measured up, down (Mbit/s) |
| --- | --- |
| 8 and 20 Mbit/s, shaped by tbf | 7.9, 19.8 |
| 20 Mbit/s at 20 ms, two runs | 19.9 to 20.0 |
| 8 Mbit/s at 60 ms, two runs | 8.0 |
| 4 Mbit/s at 600 ms, two runs | 3.9 to 4.0 |
| 200 and 500 Mbit/s at 20 ms, four runs | 199.3 to 199.9, 498.3 to 499.7 |

**A wrong first version** (`838f683`) had its own sending loop. It measured the right rate, and passed its tests at up to 20 Mbit/s. At 500 Mbit/s the uplink
then showed 39 to 56% loss, and payments moved to LTE. The pacer forgives a deficit over 80 kB, which bulk never reaches because it caps
each burst; the padding had no cap. The path selector also took the queue for another sender's. Padding now goes through the loop of
video and bulk, and counts as their backlog: four runs had no loss and no move. The simulation showed the fault (a queue of 79 ms) only
with a batch time of 4 ms and no call, and the test now has that case.

## The capture

A packet socket sees what tcpdump would, including ARP and packets that the rules drop. NFLOG would have spared the change of the systemd
unit, but needs rules that a crash could leave. A fixed snapshot length keeps the first bytes of a payload, which can be a card number, so each
packet is cut at the end of its own transport header.
