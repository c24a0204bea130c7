# The windows of applications' sockets

This continues [fast-path-downloads.md](fast-path-downloads.md). Figures are from namespaces on one machine, an AMD EPYC guest
with Linux 7.3, whose default congestion control is BBR. The unit mc is a thousandth of a core for each shop.

## Problem

A socket's buffer was an eighth of the window that its stream's deliveries had earned: half a second of traffic, reached after
several seconds. Larger ones were given only below a sixteenth of the memory limit, which 2,000 idle streams exceed. So:

- A download from a server 70 ms away took six times as long as from the connector's host (`field-78`). Its window grew by a
  fifth in each round trip, and ended at 768 KiB.
- Backlogged downloads had windows of 30 and 48 kB. In a profile of the fleet's mix with 150 shops, reads and the timers of
  their senders took 1.0 of the connector's 6.4 mc. Without a backlog they take 0.4.

## What a backlog costs

A C program read 1,000 loopback connections at 250 kB/s each, from senders that always had more, with an MSS of 1,348 bytes and
the gateway's socket options. The time is the reader's core, interrupts included. One run each, on a busy machine:

| buffer, KiB | read size, KiB | µs per MB | packets per MB |
| --- | --- | --- | --- |
| 40 | 16 | 3,570 | 216 |
| 64 | 16 | 2,230 | 131 |
| 128 | 16; 32; 64; all | 1,700; 1,410; 1,480; 1,680 | 80; 77; 76; 89 |
| **256** | 32; 64; all | 1,030; 820; 1,050 | 55; 54; 48 |
| 128, with `TCP_QUICKACK` after each read; cleared before each read | 32 | 1,380; 1,620 | 80; 78 |
| 128, the sender with CUBIC | 32 | 890 | 93 |

I expected the size of a read to matter most. It is the buffer. Each opening of a window costs about six packets: the update, the
data, a delayed ACK, and probes with their answers. Linux also limits a sender's packets to half of the largest window. BBR paces
the second half with a high-resolution timer, which is expensive in a guest, and which runs on the reader's core.

## Design

The driver requests a size, and the flow table grants it.

| request | size |
| --- | --- |
| the worker is loaded, and the flow could not take all bytes | 256 KiB |
| the worker is loaded | four times the read, up to 256 KiB, so that reads can be postponed |
| the sender's least RTT is 2 ms or more | four times the bytes of the latest round trip |

The table grants at most four times the recent deliveries, so a stalled reader's buffer stays small. It grants nothing once the
gateway would exceed half of its memory limit if all sockets filled, which the budget now tracks.

A connector's window scale is 6 instead of 4, for windows of 4 MiB. A window [never closes](bug-small-writes-back-off.md) on a sender
of less than the scale's unit per ACK. Such a sender first has to fill its stream's 320 KiB, which takes minutes. Shops keep 4.

## Wrong guesses

- **"Loaded" meant frequent iterations.** In overload they last longer than that threshold, so a full worker counted as idle, and
  stopped postponing its reads. The first version of the requests did nothing there either. Both now also follow the batch time.
- The kernel's autotuning would have needed no code. It cannot be bounded, and opened a window to 500 kB within one turn.

## Results

`field-78` takes 1.00 to 1.04 s, which is 1.14 to 1.21 times the direct time instead of six (eight runs). With six cases at once on four cores,
where the direct download took 1.6 to 5 s, two of five runs failed, so the case needs an idle machine.

One connector in overload, on an idle machine that ran three labs at a time. Cells are the payload delivered in three runs,
and the connector's kernel time over its AES-GCM time. A dash is a run whose drain did not end.

| load | before | with the requests |
| --- | --- | --- |
| fleet, 170 shops | 68, 63, 81%; 5.8, 4.7, 5.0 | 87, 76, 79%; 5.3, 3.5, 4.5 |
| downloads, 210 shops | 22, 26, 18%; 13.5, 13.8, 14.2 | 32, 26, -%; 8.3, 10.0, 8.2 |

## What stands in the way

**A connector in deep overload still delivers less than a full one.** Later builds delivered 32 to 43% of the downloads of 200 shops.

- Calls take the same time at any load, and the reads with their windows' openings take about 2,600 µs per MB with cold caches.
- With 1,300 backlogged streams, only a quarter got 256 KiB. The process held 300 kB of read-ahead for each, and so reached half of
  the memory limit. The backlog also sent 520 MB over LTE and satellite, whose read-ahead is larger.
- On loopback, the application's transmissions and timers run on the connector's core. With the application on another host they would not.
  That was not measured.

A connector's whole kernel time, in mc of the fleet's mix. The first column is one profile of 150 shops before these changes. The second
is one of 150 shops with little backlog, after them, the [cheaper rules](nftables-cost.md) and fewer writes. nftables is part of each row.

| work | before | after | what is left |
| --- | --- | --- | --- |
| TCP writes | 0.70 | 0.59 | two fifths are the application's ACK, which loopback runs in the call |
| calls' datagrams to the application | 0.59 | 0.56 | 59 a second at 9 µs; a batch would weaken the check of the deadline |
| TCP reads, and the senders' timers | 1.00 | 0.29 | the copy |
| the leg's sockets | 0.42 | 0.50 | |
| page faults and purges | 0.24 | 0.04 | |
| epoll, `ioctl`, `setsockopt` and the rest | 0.20 | 0.35 | a cheaper worker batches less |
| **all** | **3.16** | **2.33** | |

In the mix of short connections, `setsockopt` takes 2.7% of a connector, against 8% for `connect`, 6% for `shutdown` and `close`, and
10% for writes. So the twelve options of a connection were left alone.
