# On the TCP fallback over a satellite, flows resume 4 s after an outage

Found by an independent model tester: `trace-9`. It is open.

## Cause

An outage ends both connections. From the hubs' return, in one traced run at an RTT of 600 ms:

| step | complete after |
| --- | --- |
| a SYN that was already in flight arrives; otherwise add up to 1 s | 0.2 s |
| TCP and TLS handshakes | 1.1 s |
| the tunnel's first answer, with the hub's challenge | 1.7 s |
| the hub has validated the address | 2.0 s |
| its feedback, and the first bytes of a download, at the earliest | 2.9 s |

The rest was a queue in the new connection, whose initial window takes ten segments per round trip.

## Attempt

A probe test filled that window, so none starts on TCP within 3 s of an outage. The median fell from 4.4 s to 3.9 s, in single runs of three
outages. Skipping the validation on TCP would save one RTT, but would let the copy of one packet divert a shop's traffic. With the wait for a
SYN, neither reaches 3 s. That needs data in the SYN or in TLS's first flight.

## Tests

The case, which is marked as open.
