# The fallback to TCP

## The problem

A shop behind a firewall that blocks UDP was offline. TCP under the tunnel brings back what the design had removed: a
second queue, a second rate controller and a second loss recovery. [The manual](../docs/tcp-fallback.md) has the
behaviour and the current figures.

## Decisions

| question | options | choice |
| --- | --- | --- |
| what TCP is to the tunnel | a further path; a local UDP proxy; another address of the same path | The last. A path index has two bits, and a proxy hides the transport from status and from recovery. Keys, sequence numbers, subflows and the rate estimate continue, and the hub follows the change like a NAT rebinding. |
| how the other transport is tested | alternate the failed path's pings; copy its packets; a handshake initiation | The last. A data packet would move the path at the hub, also if only one direction works, and alternating would halve the pings on UDP in every ordinary outage. A probe costs one rekey, and needs no new packet. |
| when a response over TCP moves the path | at once; after one more ping on UDP | The second. After an outage of the whole link, a pending connection can win against a rare ping. |
| connections per path | one; one per class; one per priority | The last. The priority is already visible in the first byte, and each has its own replay window. |
| TLS authentication | a public certificate; the hub's pinned key; none | None. Noise authenticates inside, a token has only the hub's X25519 key, and an attacker on the path gains nothing that UDP does not give. |
| handshakes at the hub | in the workers; in a thread | A thread. One port serves all workers, so something must read the preface anyway, and a flood then takes no time from forwarding. |
| which connections a hub keeps | any with traffic; those of a validated path | The second. The state machine lists them once a second, so a stranger's connection lives for 15 s at most. |
| a shop's upgrade | hand over the TLS sessions; connect again | Connect again. rustls cannot import a session. The handover says which uplinks use TCP, so the successor does not wait for UDP first. |

The rejected options of this table were not built. The simulator has no TCP, so only the runtime enables the fallback,
and its tests use real processes.
