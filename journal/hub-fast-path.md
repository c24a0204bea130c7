# The hub's fast path, and the cost of a lightly loaded worker

This continues [hub-datapath.md](hub-datapath.md). All figures are from namespaces or the loopback interface of one AMD EPYC guest
(Zen 5, Linux 7.3, no performance counters), with compilers on its other cores, and without link-time optimization.
The unit µc is a millionth of a core for each shop. On an idle guest, costs are about three quarters of these.

## Where the time went

One profile of 220 shops of the fleet's mix, before any change.

| hub | µc | why |
| --- | --- | --- |
| `sendmmsg` | 1,710 | 190 sends a shop and second at 9 µs; 400 is the delivery to the lab's emulator, 420 buffers and copies, 130 routes |
| AES-GCM | 640 | 300 for the bytes, and about 180 ns for each of 1,900 calls |
| copies, and the stores that wait for them | 500 | ring to buffer, buffer to queue, queue to batch |
| own code | 980 | cache misses in state that had been prefetched, in idle paths and in new allocations |
| **interrupts** | 2,470 | 470 first touches of packets, 460 the ring's filter, 420 socket lookups, about 300 the ring's wake-ups |
| **connector**: outer AEAD; `recvmmsg`; `sendmmsg`; `epoll_wait` | 170; 270; 370; 105 | of 6,900 |

The hub's sends per shop and second, counted with 175 shops:

| to | content | sends |
| --- | --- | --- |
| shops | voice, mostly with feedback | 57 |
| | reports and payments; feedback, pings and messages alone | 11; 6 |
| | video and bulk, 3.6 packets a send; of those, ACKs alone | 78; 0.5 |
| connectors | video and bulk, 27 packets a send | 20 |
| | voice and signals, once per time slice | 17 |

So feedback and ACKs already travel with other packets. A shop sends 2% of its packets for feedback or pings alone.
