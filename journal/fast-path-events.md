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
