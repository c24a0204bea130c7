# A shop's resident memory

## Problem

A flagship shop peaked at 20 to 24 MB, and the target is 16. File pages were 14.4 MB of that. The kernel maps whole folios of the page cache, here 256 KB
or more, so 9.8 of the 13.9 MB of code were resident. Breakpoints on every function showed that a shop calls only 3.0 MB.

## Options

Figures are the flagship shop's peak in a fifth of `hub-share`, in namespaces on a shared Xeon with Linux 7.3. Each row adds to those that are kept above it.

| option | MB | verdict |
| --- | --- | --- |
| before | 20.1, 20.2, 20.1 | |
| a hand-written linker script that moves unused modules away | | Not built. The best 90 patterns leave 6.6 MB of code, because the rest is thousands of small generic functions |
| a generated linker script that joins the called functions; packed relocations; unused tables apart | 14.6 | Kept |
| the same binary, evicted from the page cache first | 14.5 | |
| mimalloc purges after 10 ms | 14.9 | No gain |
| **the C library's allocator in shops** | 12.0, 12.1, 12.1 | Kept |

`scripts/order-shop-code` writes the linker script. It names functions without their hashes, and takes the data path's crates whole. An outdated
script gave 13.1 MB instead of 12.1.

The C library's allocator cost the shop no CPU time in `single-flow`: 0.66 and 0.61 cores, against 0.65 and 0.64. The connector took 0.66 and 0.63 instead
of 0.57 and 0.56, so hubs and connectors keep mimalloc.

A backlog adds to the figure. In a void run that overloaded the lab, the shop peaked at 15.5 MB, against 22.3 before.
