# Fewer events for each stream and session

This continues [fast-path.md](fast-path.md), whose small steps gained 13%. Figures are from namespaces on one AMD EPYC guest, with
compilers on its other cores, and without link-time optimization. The unit µc is a millionth of a core for each shop.

## Where the time went

150 shops of the fleet's mix on one connector at 89% of its core, `perf` with frame pointers, at `dfc8eb11`: 6,080 µc, of which 2,660
in the kernel. Streams and their sessions took about 2,440 outside the kernel's own work:

| work | µc | plan |
| --- | --- | --- |
| bytes copied out of their packets because the driver's turn came too late, with page faults | 230 | keep the packet; serve sockets after each receive step |
| reports in and out, confirmations and turns | 440 | half as many while either end is busy |
| the scheduler, without quinn and copies | 290 | fewer packets; prefetch |
| quinn on elastic subflows, without AES | 260 | fewer packets; prefetch |
| segments into their packet, with the buffer's allocation | 240 | a pool; prefetch |
| chunks to their flows, events, and the driver's lookups | 330 | half as many writes, which also halves 950 µc in the kernel |
| signals | 130 | prefetch |
| copies of downloads | 240 | prefetch |
| AES-GCM of the inner layer | 210 | none |

No line of source had more than 70 µc. Each of the first 90 was a load from a line that the session's previous event had touched some
milliseconds earlier, and took 150 to 300 ns. Small allocations were such loads too: 70 µc in mimalloc's free lists.

## The design

A flat profile of cache misses falls only with fewer events, or with misses that overlap.

1. **No copy for a late driver.** A stream keeps its packets for 16 calls of `advance`, and sockets are served after each receive step.
   Packet buffers come from a pool of six sizes. (One size had failed in [fast-path-uploads.md](fast-path-uploads.md).)
2. **Half the writes and reports.** From 55 to 80% of a core, the batch time grows from 4 to 8 ms. Each one-way stream then waits 320 ms
   in its own phase, instead of 160 ms in a common one, and travels in one chunk where it fits. Reports of video and bulk are 200 ms apart.
   The cost is that delay, and a later repair of a burst's last packet.
3. **Prefetches in steps** (`session/prefetch.rs`), for every frame of a leg's batch and for the next three sessions of the send stage.
   Subflows lie in their slots, and only quinn's state is behind a pointer.
4. **Real-time video in direct packets,** between peers of this release.
5. **Less work in overload.** A signal does not run the scheduler for a backlog behind a rate limit, and a backlog that the worker's own
   CPU time causes keeps to one path.

Flat per-worker tables with the one home of each hot datum were **not built**. The session remains the record.

## Each change by itself

Events of a connector per shop and second, counted with uprobes and tracepoints at 110 shops and a batch time of 8 ms. The first row is from
the earlier entries. The reads also fell by a longer read interval in the driver.

| | TCP writes | reads | large packets in | sealed | scheduler runs | turns | reports in | signals |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 45 | 28 | 29 | 28 | 87 | 27 | 10 | 54 |
| after | about 20 | 13 | 24 | 13.5 | 57 | 18 | 5.8 | 54 |

For prefetches, one connector drew a random set of groups every 20 ms, for 24 s at 150 shops. The lab was late in that run.

| change | µc in user space | the same, relative to the kernel's samples |
| --- | --- | --- |
| 1: copies out of packets, in the fleet's mix | 57 to 388 before, 0 to 22 after; page faults 26 to 351 before, 4 to 34 after | |
| 3: state of a received frame or signal | -58 ± 18 | -107 ± 33 |
| 3: state of a sending session | -24 ± 18 | -67 ± 33 |
| 3: quinn's state; a segment's destination; the next segment to send | -12; -9; -6, each ± 18 | -39; -36; -35, each ± 33 |
| two groups that switched nothing | +4; +7 | -3; +11 |
| 4: quinn, in the mix `realtime` | 865 before; the run after it was void | |
| 5 | the simulated goodput did not change; CPU time was not measured | |

## Result

**The aim of half is missed: the cost fell by about a quarter.** "Own" is the user-space time of the first table without AES and page faults. Equal runs differ
by 30%, so the ratio to the inner AES-GCM is the better figure. Pairs ran one after the other on the same cores. The new builds also have changes
of the hub, the sockets and the flow table.

| load on one connector | `dfc8eb11`: delivered; connector; own; own / AES | new |
| --- | --- | --- |
| fleet, 125 shops | 100%; 6.0 mc; 2,080; 9.9 | 100%; 5.5 mc; 2,090; 8.8 |
| the same again | 100%; 6.2 mc; 2,270; 10.2 | 100%; 4.7 mc; 1,510; 7.3 |
| fleet, 140 shops | 91%; 7.0 mc; 2,560; 11.1 | 105%; 5.7 mc; 2,160; 8.1 |
| 0.1% loss, 130 shops | 76%, void; 7.5 mc; 2,820; 13.3 | 107%; 6.7 mc; 2,950; 9.0 |
| downloads, 120 shops | 100%; 6.9 mc; 3,350; 20.9 | 100%; 5.2 mc; 2,290; 15.3 |

Further pairs at 140 and 200 shops were void for both builds, with steal time and a late lab. The new build delivered less in them: 56 against 66%, and 19 against 45%.
The mixes `connections` and `uneven` were not compared.

## Wrong guesses

- **Changes 1 and 2 alone would raise the capacity.** On an idle machine with four cores and 320 shops, `8d1782a2` delivered 76, 91 and 83%, and
  `dfc8eb11` 84, 100 and 94%. Two faults were found then, and neither was isolated as the cause. Longer iterations ended the postponement of reads. And a leg whose
  MTU probes were late fragmented every segment, which took 0.7 mc. Both are fixed.
- **Half the writes would halve their kernel time.** It fell by about a third, from 1,100 and 1,200 µc to 870 and 720. A write of 41 kB is still one
  buffer, so the rest is per byte or cold.
- **Prefetching gains nothing,** as three earlier entries found. They used `PREFETCHT1`, which this processor ignores.
- **A deferred stream can always wait.** One with a full window cannot add bytes, and would have sent one window in 0.5 s. It now leaves at once.
- **The longer packets and waits would explain a low goodput in overload.** Simulated with 40 shops of the fleet's mix and a connector of speed 0.2,
  `dfc8eb11` carries 203 Mbit/s, and 205 with changes 1 to 4. With the other changes up to `74710894` it carries 106, and 93 with 2 and 5 switched off.
  The load has two stable states, and `dfc8eb11` is in the low one with other seeds. Still, four seeds of four gave 200 to 205 with changes 1 to 4,
  and 100 to 106 afterwards. That difference is unexplained.

## What stands in the way

In the best of those runs, 1,510 µc remain, against about 150 in the prototype:

| work | µc | what would remove it |
| --- | --- | --- |
| quinn: 6 µs a packet each way, in cold code and keys behind private pointers | 300 | streams in direct packets, which the design excludes |
| segments into their packet, which is cold after its 30 ms of arrival | 250 | decryption of each segment, likewise |
| the scheduler, and the copies of about five bursts for each packet | 410 | longer bursts, which delay voice |
| chunks, events and the driver's three hash lookups for each write | 270 | stream handles with slots, as datagram flows have: about 40 |
| reports and turns, with five walks of all flows in each maintenance | 200 | flow maintenance only under memory pressure: about 25 |
| signals | 70 | merging them at the hub between a download's bursts: about 30 |
