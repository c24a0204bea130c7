# Connector pools: finding the owner of a flow

## Problem

Applications now see the device's address, so their packets follow the data centre's routes, which know nothing of the
shops' hashes. With two connectors and one static route, payments hung in every shop that hashed to the other one.

All figures are from namespaces on a busy machine, in the development profile, with all processes on two cores.
Options without a figure were compared by reasoning.

## How a packet reaches the owner

| Option | Result |
| --- | --- |
| No passing: the receiving connector opens its own session with the shop | Cannot serve TCP, whose socket is elsewhere. With ECMP each shop would have a session per connector, and no connector would see both directions of a flow, which access rules need. Kept as the last resort, and for applications on a connector's own host. |
| Kernel encapsulation (IPIP, GRE) | Cheapest, but unauthenticated, needs configured addresses, and needs the ownership of 4,200 prefixes in nftables. |
| Always through a hub | With ECMP over N connectors, (N-1)/N of the downstream bytes would cross a hub twice. |
| Directly, in the existing outer tunnel, at addresses that hubs report | **Chosen.** Handshake, replay window, MTU discovery and liveness come with it, and there is nothing to configure. |
| The same tunnel through a hub while the direct one is down | **Added.** The first version only logged a warning, which left a firewall between connectors as a way to hang payments. |

## Which connector is the owner

This section describes the first design. [Lookups](bug-one-syn-opens-two-connections.md) have replaced it.

A range of source ports per connector names the owner of a connection that a shop opened, but not of one that an application
opened, nor after a connector is added and the ranges move. The first case is common: when a connector returns, BGP moves the
routes back, and it would reset every connection that the other had accepted meanwhile. So the range is only the first guess.
The packet then visits the connectors in the shop's order, and each asks its kernel (`sock_diag`), which also knows sockets in
`TIME_WAIT`. A reset is sent only if all were asked.

"Whoever has a session with the shop keeps the packet" was the first rule for UDP. A session lingers for 15 minutes after a
failover, so that connector would take replies for new flows. Now only a known flow stays; a new one goes to the first in order.

## Cost of a passed download

One TCP download for 3 s, five runs of each, alternating the route. CPU time is that of both connector processes.

| Route | Mbit/s, median (range) | CPU s/GB |
| --- | --- | --- |
| to the owner | 1,958 (1,809 to 2,100) | 2.6 |
| to the other connector, one 1,400-byte packet at a time | 360 (347 to 412) | 23.9 |
| to the owner, with TSO on the TUN devices | 2,102 (1,733 to 3,063) | 2.8 |
| to the other connector, with TSO | 1,307 (1,017 to 1,613) | 6.1 |

Offload was off with `routed_tcp_ports`, until the routed path [took GSO packets](routed-fast-path.md).

## Published routes

| Option | Result |
| --- | --- |
| Publish a shop while it has a session | Every shop's outage would be a BGP update, and a connector's death would wait for the sessions to move. |
| Publish all shops, with the position in the shop's order as the metric | **Chosen.** The router already holds the second-best route. |
| Withdraw them without a hub | Built, and failed the promise check: with all hubs cut the router had no route, and its rate-limited ICMP left about 170 datagrams per call without a refusal. They now get a last-resort metric. |
| Consecutive metrics | A frozen connector kept the best one. Steps of 10 leave room for its successor to undercut it. |

With 8,400 prefixes, BIRD 2.0.12 had not withdrawn a killed connector's routes after 30 s; with 6 it took under 0.7 s. I assume
that the notifications overflowed its socket, and set `scan time 1`. BFD at 100 ms then failed while the routes were being
installed, and BIRD waits 60 s after that error, so the example has 500 ms and `error wait time 1, 5`. With both, three runs took
1.4, 1.9 and 1.9 s from the kill until all traffic worked. One run of `nft` takes 1 to 2 s at that size.

## Recovery

Time until ping, routed UDP, real-time UDP and a new connection work from both sides, in both families, for three shops.
A failed probe costs 0.3 s, which is the resolution.

| Fault | Time |
| --- | --- |
| a shop is killed and started, static route to the other connector | 0.18 to 0.50 s in 12 runs |
| the connector that is not the next hop freezes | 0.38 to 0.43 s in 12 runs; 0.7 s in two later ones |
| BIRD, a connector freezes; is killed | 1.0 s; 0.6 and 1.2 s |
| connectors relay through a hub, and a hub is killed | 0.37 to 0.66 s in 4 |

The restart first took 3.2 s in 2 of 6 runs. I suspected a collision of subflow generations. The status showed the shop on
another hub worker than before, and the connector answered handshakes through the old one until the session had been silent for
2 s. It now also follows a handshake when the old way has no path.

## A call whose route moves

The promise check cut a connector and let it return. It then saw the server's replies, which match no rule, as a new bulk flow,
and delivered them up to 1.6 s old. A real-time rule with ports now matches both directions without state. For a call that only
its DSCP identifies, the shop closes the old flow when a reply comes routed through another connector, and the next datagram opens
it there. The receiver orders the two flows of such a call by their deadlines.

An unmarked reply of such a call reaches a connector that does not own it through the TUN device, which has no timestamps. Its age
counts from the last time that the device was known to be empty, which is safe and up to two idle wake-ups too long.
