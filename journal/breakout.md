# Internet breakout

Guests need the internet, and must leave a call its 30 ms. With plain NAT on a 20 Mbit/s link with an 800 ms buffer, one download let a call
deliver 7% of its datagrams, and left the shop's bulk 1% of the link. The gateway therefore has to limit traffic whose senders it does not control, and
which has crossed the bottleneck when it arrives.

All figures are from `benchmarks/breakout.py`, in namespaces on three cores of a busy machine.

## Where the packets go

Only the last option was built.

| option | why not, or why |
| --- | --- |
| through the tunnel, with NAT at a connector | the existing controller would do, but the hubs would carry the guests, who would depend on them |
| kernel NAT, with a qdisc on an IFB device whose rate the gateway sets | needs CAKE or fq_codel, which the test kernel lacks, and replaces the host's qdiscs; a routing table per uplink |
| NAT in the gateway | ports, ICMP errors and fragments again |
| **a TUN device and a thread for rules, uplink and queues; raw sockets out; kernel NAT** | the rules are the code that `explain` runs, the queues are those of routed packets, and a socket bound to the interface needs no routing table |

Connection tracking sees each packet before and after the thread, and fixes a flow's translation at first sight. The second pass has a zone per
uplink. With one zone, `masquerade` would drop the first packet after a change of uplink, and a SYN would need one more retransmission.

The thread asks the worker for the paths' signals every 10 ms while guests are active, so the worker's loop has no breakout code.

## The limit

The tunnel's controller needs a receiver's reports, which strangers do not send, and it holds a standing queue that a download's bursts would add to. The limit
instead estimates the link's capacity from the total rate at which a queue appears, and keeps the total at 90% of it. The tunnel takes the other 10% if it
needs them, which lowers the limit further, so the shop comes first without any signal of demand.

## Each step

One run of 20 s each, which includes 2 to 4 s of start-up. A cell has the call's added delay at p99 in milliseconds, and the guests' share of the link.

| step | eight BBR, 20 Mbit/s, 20 ms | pages, 10 Mbit/s, 60 ms | eight Cubic, 3 Mbit/s, 40 ms | one Cubic, 10 Mbit/s, 60 ms | eight Cubic, 6 ms of jitter |
| --- | --- | --- | --- | --- | --- |
| queues and the limit alone (`124cebc`) | 33; 83% | 48; 55% | 62; 68% | 11; 76% | 18; 41% |
| a receive window per connection, aiming at 8 ms of queue; growth only under backlog | 14; 68% | 13; 50% | 19; 59% | 9; 57% | 17; 46% |
| its gain scaled by the RTT, aiming at 20 ms or half of the RTT; growth only at 70% use | 17; 76% | 13; 53% | 17; 57% | 13; 80% | 18; 46% |
| the whole jitter added to the threshold, instead of half; a base delay of its own | | | | | 19; 58% |

- **Queues alone** fail on bursts that no acknowledgement paces: six first flights are 90 kB, or 72 ms at 10 Mbit/s, and BBR ignores drops. Spacing the guests' SYNs
  was rejected unbuilt, because a reused connection bursts too. The receive window bounds every TCP sender.
- **The first window law oscillated.** It changed a window by up to half per round trip, on an error relative to the target alone. At 60 ms the loop's gain was 2 or more.
- **A backlog does not show demand.** Bursts queue at any limit, and a trace showed an estimate of 36 Mbit/s on a link of 20. Growth now needs 70% use.
- **Pages never taught the first version the capacity** of a 100 Mbit/s link (9% use, now 44%), because only a fully released limit could grow.
- The shop's estimator does not follow a longer route in the downward direction alone, which would have held guests at the minimum for good. The limit
  subtracts the least delay of the last 5 to 10 s. This was found by reading, and is covered by a test on a modelled link.

## What remains

- Two of 72 calls in the final runs had 31 and 34 ms, beside BBR with jitter and beside pages. `bug-breakout-pages-delay-calls.md` has the
  cause of the second.
- QUIC downloads have no window to lower, so expect the first row for them. They were not measured.
- One download gets only half of a 3 Mbit/s link. Probably the serialization of a few packets passes the threshold of 5 ms there.
- The hubs and the fleet's status do not show breakout, except in the uplinks' monthly bytes.
