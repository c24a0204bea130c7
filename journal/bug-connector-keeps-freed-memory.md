# A connector keeps memory that a flood has freed (open)

Known from `scripts/soak 12 1220`, and reproduced in a minute as `buffers-5`. Figures are from development builds in namespaces on
a busy machine, with one run each unless stated.

## Symptom

A connector's medians by third of the soak were 10.9, 17.8 and 19.6 MB, which fails the leak check.

## Cause

A wrapper of the allocator counted the live bytes by size. They returned to 6 or 7 MB after a flood, of which 0.8 MB was the table of
routed flows, which lasts for 5 minutes. So nothing leaks. But the resident size exceeded them by 2 MB at first, and by 9 MB later.

mimalloc keeps empty pages per thread and size class, and the memory thread's collection covers only its own. A forced collection
on each thread, from a debugger, took the connector from 15.9 to 10.2 MB. The rest is in pages that hold a few live blocks.

## Fix of a part

The memory thread requests a collection every 0.2 s, and each thread makes it at its next allocation. An empty page is freed after
at most 32 of them, so a thread that has slept makes up for those that it has missed.

| variant | `buffers-5`: MB more than before the floods | soak: median MB by third |
| --- | --- | --- |
| before | 4.0, 4.8 | 10.9, 17.8, 19.6 |
| one collection per thread every 5 s | | 11.4, 16.6, 19.4 |
| **one every 0.2 s** | 2.9, 2.9 | 11.7, 16.0, 17.9; the limit is 17.3 |

## Other attempts

- A forced collection on each thread every 5 s kept the excess over the live bytes under 5 MB for ten minutes of the soak, which
  was then stopped. It is not used, because it purges the whole heap on a worker, which [once stalled one](memory.md) for 0.1 s.
- The same directly after the memory thread's own purge held a thread for up to 1 ms of CPU time. It saved about 0.7 MB in `buffers-5`, but
  as much before the floods: the growth was 3.5 to 4.7 MB, against 3.7 to 4.9 (three runs each). The soak still failed, with 9.5, 13.3 and 17.0 MB.
- A purge every 0.2 s gave 3.3 to 4.0 MB of growth, and both together 2.7 to 4.0.
- With the C library's allocator, a longer form of the case grew from 4.3 to 10.5 MB.

## What remains

A dump of the pages at the end of `buffers-5` showed 4.3 MB of growth. The table of routed flows took 1.8 MB, and the running downloads 0.4 MB.
The other 2 MB were spread over some 200 pages, most of them with a few small blocks, which cannot be moved.

In the soak with forced collections, a flood in the last third took the connector to 26 MB. It stayed near 17 MB for two minutes, which is how long
a UDP flow lasts, and ended at 13.5 MB, of which 8.5 MB were allocated. So no purge is likely to pass the check with this seed. That needs less state per flow.

## Cost

One comparison per allocation, and five visits of a thread's pages per second. Not measured.

## Tests

`empty_pages_of_another_thread_return_to_the_kernel`; the case is expected to fail.
