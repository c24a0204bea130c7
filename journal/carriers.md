# Small MTUs, dropped ports and forged source addresses

All figures are simulated.

## An MTU of 1,200 or less

The tunnel assumed 1,200 bytes of UDP payload, as QUIC does. A smaller uplink passed pings, so it was up, and lost every full packet.

| option | result |
| --- | --- |
| IP fragmentation below 1,228 bytes | Not built. Carriers and NATs drop fragments, and a black hole sends no ICMP error. |
| Start at the least size and search upward | Not built. Every change of hub would cut its first round trip into small packets. |
| Test 1,200 once on every path, and fall to 548 or 228 | Chosen. It costs one probe per path and direction. |

The standby is tested too, because it must carry a change of hub at once. The inner layer already sized its packets by the path's signal,
and only its lower bound of 1,000 bytes had to go. Handshakes and large datagrams need up to eight fragments, which is a new frame type.

| MTU | goodput up, `68382b9` | with the fall | and without counting lost probes as loss |
| --- | --- | --- | --- |
| 1,200 | 6.6% | 85% | 91% |
| 576 | 0 | 79% | 85% |
| 296 | 0 | 68% | 74% |

These are the worst shops of `failover/small-mtu`. In namespaces, the first version showed an idle uplink with 53% loss and moved payments off it:
the estimator counted the search's oversized probes. The last column also has a cheaper repetition of the search, which probes only the
size that failed last. Heavy loss can look like a small MTU, so a size up to 1,200 fails only after five probes, and is retried after 1 s.

## A carrier that drops a port pair

A shop changed its port 2 s after its last hub had failed, because closing the socket lost what a stalled link still held.
The previous socket now receives for 10 s more, so a needless change costs nothing and the first one need not wait.
`port-lifetime` stalled for 2,640 ms and delivered 94.95% of its call; it now stalls for 320 ms and delivers 99.53%.

## Address validation

A hub followed the source of a shop's newest packet, so one forged source directed a whole download at a third party.

| option | result |
| --- | --- |
| Take feedback as the proof | Not built. It needs no new frame, but a shop that holds the keys can guess it. |
| Send to the new address within three times the received bytes, and the rest to the old one | Rejected on paper: a forged source would still divert feedback and voice, which fit that limit. |
| Send everything to the old address, and copies within the limit to the new one | Chosen. After a real rebinding, a call resumes at once and a download one round trip later. |

A shop of protocol version 2 cannot answer a challenge. It is followed as before, until hubs drop that version.
