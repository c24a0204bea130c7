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
  It is the next thing to try, directly after the memory thread's own purge.
- With the C library's allocator, a longer form of the case grew from 4.3 to 10.5 MB.

## Cost

One comparison per allocation, and five visits of a thread's pages per second. Not measured.

## Tests

`empty_pages_of_another_thread_return_to_the_kernel`; the case is expected to fail.
