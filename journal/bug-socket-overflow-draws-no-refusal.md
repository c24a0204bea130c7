# Datagrams that overflow a gateway's socket drew no refusal

Known from the boundaries of promise 3. The cases are `overload-4` (paused), `overflow-1` (slow) and `overflow-2` (open).

## Symptom

A shop was paused for 15 s beside 500 datagrams of 1,200 bytes a second. It refused 3,774 when it resumed, and 3,859
drew no error. A shop that ran for 1 ms in every 0.5 s discarded 3,887 of 9,600.

## Cause

The kernel drops a datagram that does not fit into the socket's buffer, and only counts it. A refusal must quote the
datagram, so the gateway cannot send one afterwards.

## Fix

The kernel's rules refuse the datagrams of a TPROXY socket that has no heartbeat. A worker sends one per socket and second,
as a packet that renews an element with a timeout of 2 s. It withdraws the element while its socket is half full of expired
datagrams.

Three details keep a healthy gateway, and the refusals that it already sent, from harm:

- The rule applies only to sockets in a second set, which the same heartbeat fills. A new table thus refuses nothing.
- A worker empties that set before a handover, because a successor of an earlier release keeps the rules at first.
- The rule takes only 90% of `net.ipv4.icmp_msgs_per_sec`. The rest goes to the socket, and is refused on resumption as before.

## Rejected on paper

A credit of datagrams per socket, as a `limit` in a set element that the worker deletes, would follow the socket's level
exactly. But deleted elements stay in their hash chain for up to a second, and a fast socket needs hundreds of renewals in
that time.

## Cost

One set lookup per real-time datagram, four packets per worker and second, and the kernel module `nft_limit`. Not measured.

## What remains

- Only the kernel can refuse what a gateway does not read. An excess above its ICMP limit stays silent once the socket is
  full, unless the operator raises that limit.
- The socket of a UDP forward, or of a flow whose source is not preserved, has no heartbeat. A gateway with only forwards has
  no rules and no privilege to install any, and a socket cannot make the kernel refuse what it has no room for.
