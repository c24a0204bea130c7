# Interception: how application traffic enters and leaves a gateway

## Problem

Unmodified devices must reach the tunnel. Datagrams must keep their order and their age limit,
a connector's workers must share nothing, and tunnel traffic must never follow the default route,
whether the gateway runs, has exited or has crashed.

The options below were compared by reasoning about the kernel's behaviour, not built, unless a
number is given. `crates/nestgate/tests/gateways/` checks the chosen ones on a real kernel.

## UDP: one socket, and raw answers

| Option | Result |
| --- | --- |
| A connected transparent socket per flow, as most TPROXY proxies do | Rejected. TPROXY switches to the new socket while earlier datagrams are still in the listener, so the gateway can number a flow's datagrams in the wrong order. |
| An unconnected socket per flow, only for answers | Keeps the order, but its `bind` conflicts with a local application on the same port (SIP on 5060). |
| One listener, and answers through a raw UDP socket | **Chosen.** No descriptor per flow, `recvmmsg` covers all calls, and the kernel still fragments. The raw socket is bound to loopback so that it is not given a copy of every UDP packet. |

## Which UDP is proxied

Classifying in user space would need no second copy of the rules, but a socket hides the DF bit, so
the gateway would have to fragment and send packet-too-big itself, and a UDP flood would share
a socket buffer with voice. The policy's rules are therefore translated to nftables. The
translation lags the policy by one run of `nft`. It only selects proxying or routing; the state machine
still decides class and permission.

With `preserve_source`, the answer to a proxied datagram matches no rule, because its ports are
swapped. Connection tracking would recognize it, but would also track every tunnel packet. A dynamic
nftables set, updated by the gateway's own outgoing datagrams, costs only those.

## Workers

Each connector worker has its own TPROXY ports and TUN device, and nftables selects them by the
destination's prefix. Handing accepted sockets between threads would have needed a queue per pair of
workers, and would have reordered the first datagrams of a flow.

## Failing closed

`unreachable` routes were the first plan. They cannot be replaced atomically, and a crashed process's
routes would have to be listed and compared. One nftables chain that rejects tunnel traffic on any
other interface covers all three states, and is replaced in one transaction. "Remove the rules on exit" and
"never leak while down" contradict each other, so that chain stays by default, and `nestgate cleanup`
removes it.

## ARP

The kernel queues a datagram for up to three ARP attempts, a second apart, and then delivers it.
`unres_qlen_bytes = 0` still keeps one packet, and changes the host. `SIOCOUTQ` shows the wait only after
the datagram cannot be recalled. The gateway asks netlink for the next hop's state, caches a usable
answer for 500 ms, and otherwise holds the datagram itself until its deadline. Remaining gap: an entry
that is flushed or fails within those 500 ms, together with a lost ARP request.

## Clock steps

Receive timestamps are wall-clock. Expiring everything until a socket is next found empty would also
expire the first datagram on an idle socket, minutes later. So a step makes the loop read all sockets
at once. The step is detected by `TFD_TIMER_CANCEL_ON_SET`, and by comparing the two clocks after each
`recvmmsg`, which covers a pause between `epoll_wait` and the read.

## A LAN on a bridge

With `bridge-nf-call-iptables=1`, prerouting runs inside the bridge, and `ip_rcv` then orphans the packet, which discards
TPROXY's socket. TCP needs none: a SYN is injected again through the loopback device, and later packets find their socket by
their addresses. For real-time UDP:

| Option | Result |
| --- | --- |
| Set the sysctl to 0 | Breaks the container runtime that set it. |
| Through the TUN device | No receive timestamps, and an idle shop's safe bound would be its whole sleep. |
| A second pass through a veth pair | Fails with reverse-path filtering, and adds devices. |
| NFLOG | **Chosen**, for every bridge whatever the sysctl, so that a change of it needs no detection. It has timestamps and whole datagrams. It does not verify the UDP checksum. |

## `src_valid_mark=1`

The reverse-path lookup then uses the packet's mark, finds `local default` in the TPROXY table, and calls every source a martian.
The table now has a local route per intercepted prefix.

## Local routes inside a service's prefix

A rule with `suppress_prefixlength` per prefix would fix routing, but not the nftables sets, which would still reject the traffic.
The gateway subtracts the more specific routes from its prefixes, and both follow from that. Routes through an uplink's gateway do
not count, because DHCP option 121 could otherwise take payments out of the tunnel.

## Restoring

Routes are compared with a netlink dump whenever a notification says that something changed, so one function installs, updates
and repairs them. The table was first deleted and created in one transaction at each change. That emptied the sets of replies, and
a namespace run showed two voice datagrams swapped at that instant, so chains and sets are now flushed in place.

## The first datagram

The differential test lost the first real-time datagram to a host, and ARP was the first suspect. All the lost ones had 1,352 bytes
or more: such a datagram fills its packet and leaves before its flow's opening, and the receiver dropped it. It now waits there. The
same test saw the empty datagram to the discard port that started address resolution, which is now a netlink request (`NTF_USE`).
