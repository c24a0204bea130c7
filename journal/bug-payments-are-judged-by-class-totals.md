# Failed payments were counted several times, or not at all

An independent model tester found it (`console-1`, `console-7`, `console-13`, `console-14`).

## How it showed

- One unanswered payment in three writes counted as four, and made the shop `failing`.
- A server that completed handshakes and then hung left the shop `healthy`.
- Payments on a port in `routed_tcp_ports` never failed.
- A reload made a `failing` shop `healthy`.

## Cause

The shop derived timeouts from the sums of the payment class's stream bytes, and counted each closed flow again. One
connection's bytes therefore answered another's request, and routed packets reached neither count. No handover had this
state.

## Fix

`PaymentMonitor` keeps a state for each connection, by its addresses. Proxied streams, routed TCP and UDP packets and
the shop's own refusals give it the same events. A request fails once, whatever follows. So does an opening, however
many flows or SYNs it takes. A success ends only the failures before its answer. After a failure that followed a
handshake, an answer is a success only when its connection ends normally, stays idle for 10 s, or has four answers.
The handover has the monitor, the recent loss and `denying_version`.

The first version ignored a server that sends first, so such connections ended no series. The gateway test of staged
pushes showed that.

## Limits

The messages are opaque. Up to 80 bytes within 250 ms of the server's can be an acknowledgement or a TLS `Finished`, so
they start no timer. They fail only by a reset of the server, or if a connection with under three answers ends 10 s
later or more. Unsolicited bytes of the server, such as a late TLS session ticket, pass for an answer. Requests that
overlap on one connection count as one. A restart still begins with no failures.

## Cost

A table of up to 4,096 connections, and one lookup in it for each read of a shop's stream and each received routed packet.

## Tests

The four cases, `payment_monitor/tests.rs`, and `crates/node/tests/cluster/health.rs`.
