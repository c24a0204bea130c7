# Datagrams that overflow a gateway's socket draw no refusal (open)

Known from the boundaries of promise 3. The case is `overload-4`.

## Symptom

A shop was paused for 15 s beside 500 datagrams of 1,200 bytes a second. It refused 3,774 when it resumed, and 3,859
drew no error. A shop that ran for 1 ms in every 0.5 s discarded 3,887 of 9,600.

## Cause

The kernel drops a datagram that does not fit into the socket's buffer, and only counts it. A refusal must quote the
datagram, so the gateway cannot send one afterwards.

## What no fix can do

A gateway that reads more slowly than datagrams arrive overflows any finite buffer. Only the kernel can refuse the rest, within
`net.ipv4.icmp_msgs_per_sec`, and only where the gateway has rules.

## Failed attempt: a heartbeat (`3eed2785`, undone)

A worker sent one packet per socket and second, which renewed a set element with a timeout of 2 s. It withdrew the element while
the socket was half full of expired datagrams. Without the element, a rule rejected datagrams at up to 90% of the kernel's limit.
A second set armed the rule, so a new table and a successor of an earlier release refused nothing.

Both shops above then discarded no datagram silently. But an independent model tester found three regressions:

| case | trigger | result |
| --- | --- | --- |
| `audit-3` | the sender is on the gateway's host, or `icmp_ratelimit` has its default | `reject` sent no error for 351 to 387 of 900 datagrams in a pause of 5.5 s |
| `audit-4` | the sender uses `UDP_SEGMENT` | one error per batch, so 327 of 900 were silent |
| `audit-5` | a full conntrack table drops the heartbeats | a healthy connector refused every datagram of its calls |

The socket's buffer refuses all datagrams of the first two. An earlier hook would fix the third, but any other loss of heartbeats
would again stop all calls, which is worse than the bug. These cases stay, for the next attempt.

That attempt should reject only what the socket cannot hold, such as after a count of datagrams without a heartbeat. It also
needs a way for a healthy worker to notice that its heartbeats are lost.
