# Networks that drop one port, excess packets or one form of packet

Figures are from namespaces on one machine. The cases are `legs-1` to `legs-5`.

## A connector's source port

A connector never changed its port, and stayed dead. It now shares the shops' schedule, and a payment is answered after 1.1 s.

- It changes the port only while *no* hub answers. Its legs and its pool's tunnels share the port, so changing it for one silent
  hub would disturb them throughout every hub's outage. A port that is dropped toward one hub therefore stays.
- A hub takes a closed port for the connector's exit, and its shops then reset their flows. So the last port that worked stays
  open until a hub answers on another.
- The other connectors kept sending to that port, because it still received. When it closed, 10 s after an outage of the hubs, passed
  calls lost 0.2 to 0.3 s. A pool's tunnel now follows the port from which its peer answers. Connectors of 0.2.1 do not.

A second socket for failed legs would cover the first point. It was not built, because the pool's addresses, the receive rings and
the simulator all assume one.

## A policer

A leg's limiter counted only losses that met a queue. Behind 6,000 packets a second, three shops' calls lost 14.4%. No single
report tells such a policer from random loss, so the limiter experiments.

| attempt | calls' loss | why |
| --- | --- | --- |
| The loss is random if the delivered rate halves during shedding | 2.1 to 12.0%, five runs | The legs and both directions share the policer. The first to shed lost its share to the others, and stopped. Limits also ended after each second without loss. |
| Shed to a quarter, and compare the loss after 1.5 s; limits stay, and grow slowly | 0.2 and 2.2% | The verdict could include the time before the others had shed, and then held for good. |
| **Wait 2 s, or 6 s after a clean window; a verdict holds for 5, 40 and then 300 s** | 0.2 to 0.3%, six runs | Chosen. Bulk has 50 to 53 Mbit/s, and had 39. |

The cost is that a leg with over 2% of random loss carries a quarter of its bulk, or less at first, for about 3 s in each test.
The legs behind one policer do not get equal shares.

## Batches of segmentation offload

The socket turned GSO off only after a send error. Where batches vanished silently, a download had 0.0 Mbit/s. Each path now
compares its lost packets with those that it sent in batches, and tries single ones. The test starts with the first loss, so a
clean path pays one branch for each batch.

Only a loss of 0.75 to 1.5 times the batched packets counts. A lower bound would turn GSO off in an overload, when CPU time is
scarcest. A network that drops only long batches is therefore found only if those hold most packets.

Transfers of 50 Mbit/s have 31 to 53 Mbit/s from 8 to 16 s after the fault, because the controller recovers slowly from the two
episodes of loss. With unlimited transfers on two cores, one direction took 600 to 1,000 Mbit/s and left the other 0.1 to 45. The
case was first paced for that reason, on the guess that it measured which direction got the CPU time. The guess was wrong: without the
trigger, both directions have over 200 Mbit/s in every second, also in 0.2.1. There were two causes, and 0.2.1 has both.

| cause | shown on 0.2.1 by | state |
| --- | --- | --- |
| A receiver counts a new gap as unread, and its count never falls. After a gap of thousands of packets, every report showed 100% loss until as many had arrived, and at the minimum rate that takes minutes. | Three drops of large packets for 0.1 s: the upload stopped for 7 to 8 s in two of three runs | Fixed: beyond 32 packets, such reports count as part of an outage. None of three runs stops |
| Single packets saturate the hub. Its limit for the slower direction starts at that direction's rate, or at 16 kB/s. The targets of two limits differ by under 1 ms above 20 Mbit/s, so they converge slowly, and noise holds a very low limit at its cap of twice the rate. | `gso_max_segs 1` without any drop, and an upload that starts 3 s late: under 0.5 Mbit/s beside 900, in three of three runs | Open |

With the first fix, the slower direction has 10 to 59 Mbit/s. `legs-3` is unpaced again and open, and `legs-5` is the paced run.

Tunnel packets have no DSCP and no ECN mark, so nothing can drop them for one.
