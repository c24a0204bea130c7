# A few streams kept the memory of a whole burst

Found by CI, where `record-16` failed in one run, and reproduced as `buffers-6`. Figures are from development builds in namespaces,
with up to eight cases on four cores of a busy machine.

## Symptom

After nine of ten stalled downloads were reset, a connector went from 134 MB only to 67, and stayed there. The case's limit is half
of the peak. In 16 further runs it kept 44 to 73 MB, and failed twice.

## Cause

A dump of mimalloc's pages with `mincore`, at 64 MB, showed that the purge worked, and that no table was large. Two causes remained:

- A send buffer consists of blocks of 8 KiB, and a page of the allocator holds eight. Streams that fill at the same time share pages,
  so each remaining block kept a page. Those pages took 38 MB. How many there are depends on the order of the reads.
- The burst made the heap eligible for [huge pages](bug-huge-pages-refill-freed-memory.md). The kernel filled the untouched parts of
  the receive buffers and of about 200 nearly empty pages. These are allocated, so no purge releases them. That took about 17 MB.

## Fix

- A connector's worker measures its buffers twice a second. Once they are a third and 4 MiB below their peak, it copies each block to a
  new allocation. The copies fill the gaps of some pages, and the other pages become empty. A step copies 256 KiB, and steps are 1 ms apart.
- Gateways no longer use huge pages.

| variant | `buffers-6`: MB after a peak of 72 | `record-16`: MB 10 s after the resets |
| --- | --- | --- |
| before | | 44 to 73, median 49 (16 runs) |
| without huge pages | 52 to 54 (3 runs) | |
| **and with the compaction** | 14 to 15 (4 runs) | 22 to 32, median 26 (32 runs) |

In `record-16` that is at most 26% of the peak. The later samples rose by at most 5.8 MB with the fast download's window; the limit is 15.

## Rejected on paper

- Blocks of 64 KiB also share pages. Only those above 80 KiB get their own, which wastes too much on a short backlog.
- The C library's allocator releases the gaps, so shops need no compaction. It does so under a lock that workers need.
- Huge pages only for a heap that has been large for 30 s would pass the case, but not a longer stall.

## Cost

Huge pages [saved](memory.md#what-an-allocators-setting-costs) a connector 3% of its CPU time and a hub 0.7%. A noisier
[comparison](capacity.md) gave up to 9%. Neither was repeated. A compaction copies at most twice the bytes that were freed. Its 32 steps
in one run of `buffers-6` took 0.03 to 0.26 ms each, with a median of 0.08 ms.

## Tests

`buffers-6`, `record-16`, `compaction_copies_each_block_once_in_bounded_steps_and_keeps_the_bytes` and
`compaction_starts_once_for_each_third_that_is_freed`.
