# TCP as through a router

## Problem

Ordinary applications lost data or got wrong answers. A closed sender's 3 MB were cut at 2.3 MB, 187 of 200 answers before
a reset were lost, `connect()` to a closed port succeeded, and 107 of 300 connections failed with reserved ports.

## Lost bytes

All three losses had one cause: any error of an application's socket ended the flow at both ends, and discarded what
the gateway had already acknowledged to that application. The gateway also caused such errors itself: a host forgets a
closed socket after 60 s in `FIN_WAIT2`, and answers the gateway's keepalive probe with a reset.

- A failed socket is now read to its end, and the reset travels as `Abort { length }`. The receiver resets when its host has
  acknowledged that length.
- Linux returns 0 from `read` once another call has consumed the socket's error, which would turn a reset into a clean end of
  stream. The driver leaves the error to `read` where it can. Otherwise it trusts the 0 only after `EPIPE`.
- Keepalive stops at the FIN. Ignoring every reset after a FIN was the alternative, but it hides real ones.
- Waiting for delivery deadlocks if the receiver is blocked in `write`, because nobody takes its bytes. A fixed timeout would
  cut slow readers again. The timeout therefore runs only while the receiver has written bytes that can never be
  delivered: through a router, those would have drawn the reset too.
- The keepalive time of 60 s reset the connections of a device that slept for two minutes. The host's default now applies.

With the kernel's default timers (namespaces, one run each): 3,000,000 of 3,000,000 bytes reached a reader at 18 kB/s, 40 of 40
messages outlasted a 130 s outage, and 200 of 200 answers preceded their reset.

The differential test then showed that an urgent byte was dropped, because the gateway read without `SO_OOBINLINE`. Its mark now
travels on the control flow. The byte waits for the peer's answer, since another subflow could otherwise deliver it first.

## Holding the SYN

| Option | Result |
| --- | --- |
| nftables `queue` | not in the test kernel |
| a raw socket beside a filtered listener | not built: the kernel would clone every TCP packet for it |
| forward the SYN to the TUN device | passed 39 of 40 tests. The failure was a SYN-ACK that never reached the device: early demultiplexing attaches a matching local socket, and `ip_forward` drops such packets. A SYN that meets `TIME_WAIT` takes the same path |
| `dup` the SYN to the TUN device, and drop the original (chosen) | passes, also for a reused port. Like TPROXY, it needs neither forwarding nor a permissive forward chain. It costs two small tables, since `inet` has no `dup` |

The SYN returns through a raw socket and the loopback device, where no reverse-path filter applies.

A first attempt set the DSCP only on the accepted socket, so the SYN-ACK had 0. The listener now has the DSCP while the SYN is
injected. IPv4 has no socket option that reveals the DSCP of a SYN-ACK, so SYN-ACKs that have one also pass the TUN device.

The added round trip is the one that the scenarios already allow for a new connection. `reference-shop`, `connector-faults`
and 60 fuzz seeds pass with it (simulated).

## Source ports

A random window of 256 ports can lie within `ip_local_reserved_ports`. The gateway now tries eight windows and then the whole
range. A preserved address is bound explicitly, with the client's own port first, so the ephemeral range does not apply to it.

In one lab run, a connection never completed. Its logs show an open flow with no byte at both ends. The probable cause is that
the random replacement port fell into `routed_tcp_ports`, so that the SYN-ACK was routed. Those ports are now excluded.
