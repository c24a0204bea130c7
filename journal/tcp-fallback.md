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
| when a response over TCP moves the path | at once; after one more ping on UDP and 0.3 s | The second. After an outage of the whole link, a pending connection can win against a rare ping. |
| connections per path | one; one per class; one per priority | The last. The priority is already visible in the first byte, and each has its own replay window. |
| TLS authentication | a public certificate; the hub's pinned key; none | None. Noise authenticates inside, a token has only the hub's X25519 key, and an attacker on the path gains nothing that UDP does not give. |
| handshakes at the hub | in the workers; in a thread | A thread. One port serves all workers, so something must read the preface anyway, and a flood then takes no time from forwarding. |
| which connections a hub keeps | any with traffic; those of a validated path | The second. The state machine lists them once a second, so a stranger's connection lives for 15 s at most. |
| a shop's upgrade | hand over the TLS sessions; connect again | Connect again. rustls cannot import a session. The handover says which uplinks use TCP, so the successor does not wait for UDP first. |

The rejected options of this table were not built. The simulator has no TCP, so only the runtime enables the fallback,
and its tests use real processes.

## The kernel's controller and the window

The first version worked at once without loss, because the pacer keeps TCP's window open and its socket empty. Loss was
the difficulty. The figures are the payload in percent of a link of 20 Mbit/s and 20 ms, upload and download, from one
run of 12 to 22 s each in namespaces. Runs in which the hypervisor took 15 to 20% of the CPU time are left out. In
those, TCP with 1% loss carried 3 to 29%, and UDP 31%.

| kernel's controller for bulk | change in the tunnel's controller | no loss | 1% loss |
| --- | --- | --- | --- |
| Cubic | none | 91, 91 | 16, 19 |
| BBR (`71012bc`) | none | 84, 85 | 63, 61; again 77, 65 |
| BBR | A: a window of two base RTTs, which spikes and late reports do not shrink | | 82, 84 |
| BBR | A, and B: delay spikes cause no backoff | 85, 86 | 83, 85 |
| BBR | A, B, and C: large packets may trail small ones by 1.5 RTTs before that counts as a queue | | 86, 87 |
| BBR | A, B, C, and a report's maximum delay is ignored | | 86, 87 |
| Cubic | A and B | 91, 91 | |

At 8 Mbit/s and 60 ms without loss, BBR also added 22 to 26 ms to voice at p99, and Cubic 7 to 12 ms. So a connection
now uses Cubic until it loses a segment, and then BBR. A was kept. B and C gained about two points each, which single
runs cannot tell from noise, and were not committed.

The final design carries only 65 to 78% at 1% loss, in runs of 30 s. The cause of the difference from A's short run was
not traced. The level of the spike filter, which B removes, grows with time and is the first thing to try. A's cost to
a call on an unsteady radio link was not measured.

## Recovery

The signal says that a path is reliable. That turns off the repeats of voice and payments and the copies of overdue
chunks, and delays QUIC's timers by 0.4 s. quinn has no switch for its probe timer, and it must still repair what a
reset connection loses. In one run with 1% loss, 900 kB of payments and 65 MB of bulk arrived over TCP without one
duplicate byte. Over UDP, which repeats payments on purpose, 129 kB of them arrived twice.

## Faults of the first version

- On a satellite, two waits grew with the RTT, and a fallback took 5.5 s. The benchmark first showed 2.2 s, because
  `ping -w` exits at the gateway's first ICMP error. It now takes 4.5 s, and fiber 1.5 s instead of 1.35.
- The packets of the outage left a gap that passed for reordering between the two connections. A second later it became
  loss on a working path, and the fleet status showed the shop as degraded for 15 s.
- A hub tried a busy port 443 twice a second, so it would have taken that port from a restarting web server.
- A connection that a NAT has forgotten was replaced only after 4 s.

## Cost on UDP

The release builds before and at `71012bc` ran alternately, three times each, on a host so busy that the harness was
late by 4 to 16 ms. One flow got 1.4, 1.4 and 1.8 Gbit/s before, and 1.5, 1.7 and 2.0 after, which excludes only a large
cost. A shop at 20 Mbit/s grew from 13.1 to 14.0 MB. Its private memory grew by 0.05 MB, and the rest was code pages,
with a [link order](shop-memory.md) that had not been regenerated.

## The promises

With `NESTGATE_BLOCK_UDP`, one run of the independent check passed 16 tests, and skipped 8, among them the timed one of
promise 5 and that of connector faults. It compared 305 MB on 1,203 connections. The oldest of 33,504 datagrams was
134 ms old, and the longest stall was 1.5 s.
