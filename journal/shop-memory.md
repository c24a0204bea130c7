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

## Without the lab in the program

The lab and the `uncoupled` stack moved to `nestgate-lab` (`541171e`), which has 19.3 MB of code and data, where `nestgate` has 15.4. `nestgate` executes its own path with `-lab` appended. With a fixed
name, a renamed copy of an older build would have run the newer build's gateways in a comparison.

I expected that the linker script and the allocator switch could then go. Neither can. Figures are for a flagship shop, one run each.

| option | mapped files, MB | verdict |
| --- | --- | --- |
| no linker script | 14.7, and a peak of 18.4 without any backlog | over the target |
| the script, outdated | 10.1; 11.6 after further renames | why the shop had reached 14.5 to 18.7 MB |
| a list of the unused functions, which a rename cannot outdate | | Not built. The best 100 patterns leave 8.0 MB of code, and 1,500 leave 5.1; a shop calls 3.3 of 11.9 |
| **called functions first, then the rest of the data path's crates** | 8.3 | Kept |
| the same after a change of the handshake's cryptography provider, among others | 9.6; 8.4 to 8.7 when generated again | A release must still run the script |

With mimalloc, a flagship's heap was 3.1 MB instead of 2.1 at the start, and 12.4 to 13.0 instead of 9.4 to 9.7 with a full backlog. The C library's allocator
in all roles would [cost a connector 3%](memory.md#what-an-allocators-setting-costs) of its CPU time.

## The backlog

A heap profile of a flagship had 2.1 MB live, and 7.1 MB after a pause of its connector. Send buffers were 4.7 MB of that. Each of its 24 uploads reads 128 KiB ahead, so that a
backlog can spill to a slower path, and their class reads further ahead for the satellite's delay. Under a data-centre limit only one path is allowed, so both are useless. A flow then reads 76 KiB
ahead (`4a9a0f8`). With less, a stream whose writes are collected would block before it fills a packet.

Four flagships shared a leg of 80 Mbit/s, two with each rule, in three runs. Their heaps peaked at 6.0 to 6.5 MB instead of 9.1 to 9.4, and all received 21 to 23 Mbit/s.

A stall of all paths still fills the windows of all flows. Three runs of the whole `hub-share` were void, with 65%, 0.7% and 0.9% of the load offered, and the largest shop
had 16.2, 19.1 and 17.5 MB. Smaller windows would lower that, but would slow the start of every transfer.

## Result

At `60a2c36`, three flagships and two other shops of `hub-share` ran three times on three cores. The largest shop had 12.7 and 14.1 MB in the valid runs, of which 8.7 were files. In the void run,
the flagships sent 30 of their 35 Mbit/s and kept a full backlog, with 17.3 MB. So 16 MB holds for a shop that sends its load, and not for one with 24 blocked uploads. No valid run of all 350 shops was obtained.
