# Sites and cells

## Problem

A shop hashed its hub and its connector independently, and ignored distance.

- A shop 10 ms from one data centre paid in 61 ms, through the other's hub. With three sites, two thirds of all traffic crossed between them.
- 4,200 shops used 16,632 legs. The same three connectors cost 25% more CPU time behind 12 hubs than behind one.
- An idle connector worker cost 7.8 times as much among 12 connectors as among two.

## Which follows from which

4,200 shops, calculated. "Peak" is the busiest hub's shops over the mean. The last three columns are the shops that change their hub and their connector.

| hubs × connectors | rule | pairs with traffic | peak | upgrade | one more hub | one more connector |
| --- | --- | --- | --- | --- | --- | --- |
| 12 × 12 | two independent hashes | 144 | 1.11 | | 8%, 0 | 0, 8% |
| | hub by a rendezvous hash of the connector | 12 | 3.88 | 92%, 0 | 8%, 0 | 7%, 8% |
| | **hub from the connector, by intervals** | 12 | 1.05 | 92%, 0 | 50%, 0 | 49%, 8% |
| | connector from the hub, by intervals | 12 | 1.11 | 0, 92% | 8%, 50% | 0, 53% |
| 12 × 4 | hash of the connector | 4 | 5.99 | 92%, 0 | 0, 0 | 20%, 20% |
| | **hub from the connector** | 12 | 1.13 | 92%, 0 | 72%, 0 | 82%, 20% |
| | connector from the hub | 12 | 1.11 | 0, 75% | 8%, 18% | 0, 49% |
| 12 × 42 | two independent hashes | 504 | 1.11 | | 8%, 0 | 0, 2% |
| | **hub from the connector** | 48 | 1.11 | 92%, 0 | 51%, 0 | 15%, 2% |
| | connector from the hub | 48 | 1.11 | 0, 97% | 8%, 86% | 0, 76% |

Both derivations give the same cells, and both move about half of the shops when a gateway is added. Deriving the hub moves hubs, which is free
and spread over 45 s. Deriving the connector moves connectors: open flows stay behind, their replies take a second hop, and connectors could not compute
the routes of old shops with the same function. Its one advantage is that a shop without a policy knows its hub. Here such a shop waits for its policy,
and then dials its cell's hub, which costs one more round trip at its first start only.

The point within the connector's interval comes from the hash of the shop and that connector. With one point for all sites, a hub's shops would all have
the same standby.

The heaviest service is guessed from the policy (the largest pool), and not measured. Measuring would need another hysteresis, and the lab could not place cells.

## The site

- Sites are ranked by the base RTT to one hub each, on the uplink with the least RTT ever seen, so that a short outage of the fiber moves no flows.
- The hash's site gets 2.5 ms, and a change needs 1.5 ms. Without that bias, noise would divide the shops between equal sites, whatever their sizes.
- A first draft had no home site: connectors returned at once, as they do in a pool, and the hub 10 to 55 s later. In between, the route would be longer than
  through either site. Now both move together, after one random delay, and only once a hub of the target has answered.
- A shop measures before it opens its first flow, because tills keep their connections.
- A connector's site must have a hub. That catches misspellings, and makes the hub's RTT stand for the site.

## Routes of a shop that the hash does not place

| option | verdict |
| --- | --- |
| Connectors compute the order from the site rule. | Wrong for shops that measure, and for those of 0.2.1, which ignore the rule. |
| Each connector publishes its rank within its own site. | Needs no message, but a router that sees all sites sends two thirds of the replies to the wrong one. |
| The connector in use lowers its metric. | Its successor must outrank it when it freezes. That needs an epoch, which is the design of leases. |
| **The hub tells all connectors the shop's order of sites.** | The existing metrics, and the rules for frozen connectors, apply unchanged to that order. Leases will replace the message. |

Connectors learn an order at different times. So the tie between two that are about to answer one SYN is still broken by the plain hash, and a packet
that has made three hops is placed by it too.

## Pings

Cells alone leave the pings. A hub pinged a leg every 30 ms if any shop watched its connector, also as a standby or as a second choice, and that is every leg.

- Now only legs with a session are pinged that often. The standby's fast pings had one purpose: it must not claim a paused connector that the active hub has
  just found silent. A shop now says when it compares hubs. The hub then pings, and marks its answers as unverified until the ping returns.
- Sharing one leg's liveness between the workers of a host was not built. It needs state across threads, still grows with the number of hosts, and hides a
  hung worker. Instead every leg has its own rare ping, and the first failure makes a worker ping all legs.
- The idle pool's cost was not the mesh's keepalive, as was assumed. Each `PoolClock` drew feedback, and that drew the next `PoolClock`, 30 to 40 times a second
  in each tunnel. That exchange now ends a second after the last passed packet.

## Results

Simulated, with `scenarios/sites/`:

| what | result |
| --- | --- |
| 40 shops on fiber, three sites 25 to 70 ms apart; four seeds | all within 3.5 ms of their best route: at the start, during a site's loss, and 60 s after its return |
| the same on LTE alone, with 10 ms of jitter each way and 0.5% loss; three seeds | within 5 ms: **92% in the first 9 s**, 99% during the loss, 99% after the return |
| a hub's crash, with the standby 6 to 14 ms farther; four seeds | payments stall for 58 to 66 ms; all shops are back in their site within 60 s |
| fuzzers, on new seeds | no failure in 2,000 of `overlap` and 700 of `mixed`, as in 0.2.1; none in 600 of the new `sites` |

The first choice on LTE rests on one sample per site. More would delay every start by several round trips, so a new tunnel gets eight pings
afterwards, and the shop corrects its choice within a minute.

Namespaces on one busy machine, development builds, one run each:

| an idle connector worker | among 12 connectors | among 2 | ratio of CPU time |
| --- | --- | --- | --- |
| 0.2.1 | 0.057 cores, 672 packets/s | 0.013, 76 | 4.5 |
| without the endless `PoolClock` | 0.012, 68 | 0.004, 11 | 3.2 |
| also with the keepalive that grows with the pool | 0.003, 11 | 0.003, 11 | 0.9 |

The longer keepalive would delay the routes around a frozen connector, so a hub now tells all connectors when one falls silent.

One cell with 40 busy shops (380 Mbit/s), alone and as one of 12 sites with 220 idle shops in the others. Cores, in three alternating runs on eight cores:

| | alone | among 12 hubs and 12 connectors |
| --- | --- | --- |
| its hub | 0.35, 0.29, 0.34 | 0.36, 0.40, 0.39 |
| its connector; in the second column all twelve together | 0.74, 0.63, 0.73 | 0.54, 0.64, 0.63 |

The target of at most 5% more is **not shown** for the hub, which took 3 to 38% more. The runs differ more than that target, and the lab reserves cores only
for the lone cell. The hub is also the standby of about 20 idle shops only in the second column. This needs an idle machine and equal pinning.

In one run of a shortened `nearest-site` with 12 shop processes, all started on their best route. From 4 to 16 s after the site's loss, one shop's route
was 77 ms too long at some time. That is not traced.

## What went wrong

- **No return on LTE.** The better site's hub was too slow for calls to the *present* connector, and so counted as impaired, which kept the shop with that
  connector. A hub that is only distant now counts as available, and routes are compared only to the current site's connectors.
- **A call stayed in a site too far for it,** where it had reopened while its connector restarted. The fuzzer found that in its first 32 seeds.
- **A shop started in the far site** if its cell's hub was down, because the site's next hub was dialled only after 2 s.
- **A frozen site cost new payments 3.2 s,** against 2.1 s in 0.2.1. Each shop that attached to the successor restarted the hold time of its routes. It is now 2.2 s.
- The hubs call the connectors of a returning site slow for about 10 s. That counted as an overload, and added a minute to the return.
- The metric `route_added_ms` first took the hub with the most recent bytes, and so blamed shops for their searches.

## Not built

- A shop's worker at a hub or connector is still its identifier modulo their number. Busy shops on a full hub worker move to another hub of their site,
  and open new flows on another connector. Open flows cannot change their connector's worker: the kernel's rules, the hubs and the pool all assume that
  function. A site with one hub therefore sends them to the next site, even if another worker of that hub is idle.
- The tunnels between connectors still form a full mesh, and a flow from the data centre still waits for the answer of the farthest site. Leases end both.
- After a site's loss, a shop with flows there dials all hubs about four times in 30 s, in case the loss is a partition.
