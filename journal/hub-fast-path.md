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

## Method

Separate runs differed by 30% and hid every step. "Add a load generator that compares builds of the hub", which is in the history, starts
several hub processes on one core, and gives them the fleet's packets in turn, for 100 ms each. A figure is the median ratio of their CPU time
per byte. Two copies of one build differed by 2%.

## A prefetch that did nothing

The first rewrite, with compact records and exact prefetches, gained 3%. Its hottest instructions were loads of lines that it had prefetched
a microsecond before. A microbenchmark timed a load 600 ns after a prefetch, in ns, of which the timing itself takes 22:

| memory, in pages of 4 KiB | no prefetch | `PREFETCHT1` | `PREFETCHT0` |
| --- | --- | --- | --- |
| 512 KiB | 125 | 126 | 23 |
| 4 MiB | 168 | 164 | 22 |
| 32 MiB | 297 | 167 | 23 |

On this processor, a single `PREFETCHT1` fills the TLB and fetches no data. Runs of 24 did fetch most of it. Every prefetch of the project used that hint, so the
earlier entries' "prefetching gains nothing" may not hold on an EPYC. The first column also shows that a line which was unused for 6 ms has left
all caches, at least beside other tenants.

## Each change by itself

The change of the hub's CPU time per byte, with 200 to 250 shops.

| change | effect | verdict |
| --- | --- | --- |
| A path's fields in three ranges; the replay window's newest word inline; a cached timer for each path, so that idle ones are not touched; a pipeline over the ring; a leg's batch opened before its recipients are fetched | -3% | kept |
| `PREFETCHT0`, with those | -11% | kept |
| no allocation for a message or a batch, and an array for the senders' rates | -3% | kept |
| a third socket that only sends | -4% and -4%; in the final code, on other cores, 0% | kept. The interrupts' core writes to a receiving socket for each packet |
| sending through the urgent socket instead | -2% | no |
| the header cipher | -1%, within the noise | removed: by its functions in one profile each it saves the hub about 55 µc, too little for a construction of our own. `f057feef` has it |
| a leg's frames written once, into their GSO batch | -50 µc of user time in one profile | kept, but see below |
| relay frames parsed first, and the next spare queue prefetched | 0% | kept as they were measured; both are a few lines |
| leg batches from 60 KiB instead of 40 | +1%, -1% | no |
| no `sendmmsg` after each batch of the ring, which empties the buffer for the next leg's batch | 0% | no |
| ring batches of 24 or 160 KiB instead of 64 | +2%; +1% | no |
| timers that expire in an iteration wait for the next cycle | 0% | no, as before |
| **all that was kept** | **-19%, -20%** | |

The third socket, the cipher and the single copy together gained 2 to 5%, less than their sum. The kernel's time did not fall. A batch that is written
over a longer time is probably colder when the kernel copies it; I did not confirm that.

**Ring wake-ups.** The kernel interrupts its own core whenever a record is the first after the released position. A worker now keeps its last record until it is about
to block. `arch_irq_work_raise` had 97 to 161 µc, and left the profile. With 175 shops, the interrupts' samples were 2,390 µc before and 2,420 and 2,040 after, in
separate runs, so the whole gain is within the noise.

**The header cipher (removed).** One tag for a whole train needs the train's first packet, so a leg's loss would double and come in bursts, and a receiver without GRO would need state. A hub that joins a shop's
segments would take over the connector's cold copy, and the hub has the fewer cores. So each packet keeps its own tag, and only the cost of that falls. For 11 bytes with warm keys:

| construction | ns |
| --- | --- |
| AES-GCM from `ring` or `aws-lc-rs` | 90 |
| the same bytes from the crates `aes` 0.9 and `ghash`, which would need no negotiation | 142 |
| two dependent AES blocks: `aes` 0.9; `aes` 0.8; **`aws-lc-rs`** | 145; 46; **45** |
| two blocks in a batch of 88, with `aes` 0.9; not built | 5 to 7 |

## A lightly loaded worker

With 70 shops, wake-ups cost less than I expected: sleeping and polling were 6% of the hub. The fixed cost is mostly the leg's sends, of which each iteration makes
up to two, and caches that are cold after a sleep. The ramps made it worse: a worker at 35% batched little, and any saving shortened its cycle again. Utilization now
counts up to four times on a worker with many shops. A single shop's 5 ms are unaffected, and beside other shops the bound is 15 ms.

| 70 shops in the lab, one run each; includes the first three rows above | hub | connector | interrupts |
| --- | --- | --- | --- |
| before (void: the lab was 3.7 ms late) | 0.39 cores | 0.60 | 0.39 |
| after; voice 12.5 ms | 0.25 | 0.47 | 0.31 |

The price is that such a connector delays one-way video by up to 160 ms from 18% utilization, and not from 70%. Under the load generator, a cycle of 3 ms saved another 4%,
and time slices of 1 ms 8% more. Neither is kept: the first takes all of the 3 ms that liveness allows for scheduling, and a call passes four slices. **The aim of 0.15 cores is missed.**

## Three faults

- **A leg five bytes short.** Three lost probes ended a leg's search at 1,467 bytes, for 300 s. The leg then cut every full packet in two, and encrypted both halves:
  about 30% of the packets in one run without overload, and 700 µc of an overloaded connector in another. A leg now searches again after 1 s.
- **A queue taken for a black hole.** By my reading, a receiver with a standing queue of fragments reports only small packets, so its sender keeps fragmenting. Large packets
  now count as missing only once the peer has read past them. This has a unit test, and was not reproduced in a real run.
- **The later direction starved.** Limits converge through their target delays, which are all 3 ms above 36 Mbit/s. With the cheaper hub, `legs-3` had 18 to 26 Mbit/s up beside 490 to 650 down in three of
  four runs, and failed twice. A steeper target would converge by at most 27% a second. Instead, a limiter now sees the bulk of the leg's other direction, and grows while that is over twice its own limit.
  With that in the hub alone, the lower direction had 167 to 255 Mbit/s in four runs.

## On an idle machine

440 shops on one hub core, four connectors and one core for interrupts, alternately. The first build has the first three rows, and the second all but the last that was kept.
Cells are the delivered percentage, voice in ms, and the hub's and the interrupts' millicores a shop. The build before this work carried 270 to 300, with 2.9 and 2.2.

| build | three runs | seconds that the guest waited for its host |
| --- | --- | --- |
| `9d86bee6` | 75, 14, 2.15, 1.45; 57, 18, 2.15, 1.60; 73, 18, 2.21, 1.57 (void) | 0.4; 2.0; 0.2 |
| "Search a leg's MTU again after one second" | **100, 14, 2.23, 1.64**; 57, 16, 2.15, 1.32; 49, 14, 2.10, 1.51 (void) | 0.2; 5.0; 4.8 |

**The aim of 1.8 is missed,** and 440 shops are the edge. Beyond it the payload falls steeply, to about the video alone, and the two worst runs had late bytes. I suspected smaller batches
under a limit, but a local overload had about as many packets per send. About a third of the hub's time is for urgent packets and does not fall with the payload, so a host that is a quarter slower would explain
60%. That was not confirmed. Both builds precede the limiter's handling of [pauses](fleet-tail.md). No run had loss.

## What stands in the way

Of the 2.23 millicores, the kernel is 48%, nearly all in `sendmmsg`, AES 16%, copies in user space 5%, and the rest is flat: no function has 3%.

- **Sends.** 57 a shop and second are voice, and cannot be merged. Of the 78 for downloads, I estimate that over a third go to shops on LTE, one or two packets at a time, and those shops have the worst calls.
  Bursts sized by a fiber's serialization time, and not by the pacing rate, might save 20 sends, or 6% of the hub, for 1 to 2 ms of voice. Not built.
- **Signals** ride in packets that leave anyway, so merging them beside video and bulk would save no send: by the profile about 30 µc in the hub and 100 in a connector. It would
  lengthen the controller's loop, and was not built.
- **Interrupts** are one per uploaded packet of 1,500 bytes, and fit their core up to about 600 shops (extrapolated).
- **Forwarding in the kernel** was not built. It saved the prototype 15% of the data centre, and these connectors cost over twice the prototype's, so it would miss the bar of 15%.
