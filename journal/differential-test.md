# Comparing nestgate with a router

## Problem

Ordinary programs lost bytes or saw wrong addresses and errors, while every scenario passed. The lab ran its own clients, on
each connector's host, so replies always reached the connector that owned the flow.

## Options

| option | result |
| --- | --- |
| One test per known fault | Kept for slow cases, such as a 130 s outage. It finds nothing new. |
| Two scripts that run freely on both ends, with their logs compared | Not built. Results such as `EPIPE` on a second write depend on the round-trip time, so two routers would differ too. |
| One call at a time, each followed by a pause | Not built. It never has data and a close in flight together, which is where bytes were lost. |
| Steps of up to four calls without a pause; the routers' state selects the next step | Chosen. |

The routers run first and record each step's results and the state after it. nestgate replays the steps, and has 5 s to reach each
state. It must keep the last one for 250 ms. A difference is repeated only if a slower run of the routers gives another reference.

## Results

Namespaces on three cores of a busy machine.

| candidate | sequences that differ |
| --- | --- |
| a second set of routers, as the control | 0 of 3,000 |
| the gateways before any repair | 59 of 66 |
| with the held SYN, preserved addresses and connector pools | 39 of 400 |
| with datagrams kept until their flow's opening arrives, and ICMPv6 codes mapped | 6 of 5,000 |
| with the errors of the test below corrected, and reconnections and bursts added | 0 of 10,000 |

It found two faults that no list had: the first real-time datagram of a flow could overtake the flow's opening and was refused, and an
IPv6 `unreachable` route gave `EHOSTUNREACH` for `ENETUNREACH`. A separate probe found that a byte sent with `MSG_OOB` vanished.

## Loss after a stall

A later run of 10,000, after the rate controller was replaced, had six differences: seeds 1784, 2196, 2238, 2251, 2315 and 2374 under the
static route. All were from `connector-1` to `shop-1`. Datagrams were lost or refused, and one reset did not arrive within 5 s, which
fits one stall of that direction. The same 5,000 seeds then passed on the same binary.

Another run lost datagrams in 38 of 5,000 sequences. The first guess was a leg's rate limit, and busy loops did not reproduce it. Stopping
half of the gateways for 25 ms, six times in a row every 2 s, did: 43 sequences differed before the test gave up. In most of them a real-time
datagram that needs fragments was missing, and a smaller one after it had arrived.

A stall switches on copies for many seconds. Fragments got no copies, so the copy of the next datagram overtook them on the other route, and the
receiver dropped the large datagram to keep the order. A copy that was skipped for lack of rate had the same effect. A flow now gets no copies on
another route for 15 ms after a datagram without one. Copying fragments too was not built: it leaves the second case.

That left 36 of 2,500 under the same stalls, mostly whole bursts of routed datagrams. So the first guess was a second cause: once a nearly
idle worker started no rate limit ([overload](overload.md)), 1 of 2,500 differed. That single lost datagram is traced below.

The same stalls showed two races in the test itself. A second `shutdown` fails only once the FIN is acknowledged, so the state now includes
`getpeername`. A reconnection from the same port needs the previous connection's last FIN, so it now waits for that.

## The last lost datagram

A harsher repetition, which stopped a random half of the gateways for 25 ms six times without a gap, lost datagrams in 13 of 2,000 sequences. No
drop counter moved. The first guesses were the limit of 64 held packets and fragments out of order, but nearly all lost datagrams were routed, and
drew no ICMP error. A log line in the routed queue showed drops after waits of 0.1 to 1.0 s, while the path's rate estimate stayed at 1 Gbit/s.

The trace of the legs' limits had the cause. After each stop, every packet in the socket had waited, so two stops in a row looked like a standing
queue. The bulk limit that followed started at the leg's own rate, which is the floor of 8 kB/s on an idle leg, and lasted for a second.
A burst then exceeded the queue's 500 ms.

A packet that arrives after its predecessor was read has found the queue empty, so its wait now counts as zero. Under the same stops, no
limit started, and 0 of 2,500 sequences differed. The checks of `overload-hub` and `overload-move` that were closest to their limits changed by under 0.3%.
Subtracting the measured pause was not built: a stop that ends before the worker's next timer is not measured.

## Wrong guesses

- The refused first datagram was put down to ARP at the far gateway. It also happened with a known neighbour.
- Under ECMP, a write followed by an abort lost its last segment in 4 of 2,500 sequences, which looked like reordering in the pool.
  Linux's hash policy 1 uses the sending socket's hash, which a packet keeps across veth, and a closed socket's reset has none.
  The test's router so sent one connection over two paths. With policy 3, which hashes the header, the difference was gone.
- Seeds 11518 and 13821 write exactly ten segments, shut down and abort, and gave `ECONNRESET` for `EPIPE`. The sender's initial
  congestion window probably held the FIN until an ACK came. The hosts now have a window of 40 segments and no pacing.
- ECMP hashes fragments without ports, and nftables' `reject` answers no fragment. The generator avoids both cases.
- On a session that had carried nothing, 5 of 2,000 sequences lost real-time datagrams while 20 threads sent bursts.
  The test now transfers 5 MB first, and `docs/transparency.md` lists the limit.
