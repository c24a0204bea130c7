# The fleet's stalls, rerun on one machine

Commit `15bf27c` ran as a release build on an otherwise idle virtual machine with 32 AMD EPYC cores, with `--store etcd`
and hosted shops. Each row is one run. `fleet-thin` had 6 hubs, 12 shop processes, and the same share of each group.

| scenario | longest stall, ms | of payments and voice | added to the worst call, ms | verdict |
| --- | --- | --- | --- | --- |
| `failover-storm`, seed 41 | 490 | 88 | 54.2 | voice fails |
| the same on `23df9d0` | 4,164 | 89 | 29.2 | stall, goodput and balance fail |
| seed 42 | 395 | 70 | 9.6 | invariants 3 and 5 fail |
| the same on `23df9d0` | 351 | 69 | 9.3 | passes |
| seed 43 | 418 | 67 | 8.3 | passes |
| the same on `23df9d0` | 374 | 69 | 7.8 | passes |
| `fleet-thin`, 420 shops | 1,058 | 80 | 14.2 | passes |
| 700 shops | 965 | 201 | 15.4 | invariants 3 and 5 fail |
| 1,050 shops | 1,624 | 146 | 97.0 | void: the harness was 19 ms late |

No run collapsed, reset a flow or lost a byte. Both runs of seed 41 had the most steal time; the miss of voice there is not
traced. The violations of invariants 3 and 5 [were the lab's](bug-hosted-shop-misroutes-answers.md), by a reproduction with
30 shops.

## Commit `7ec8960`

The same method, on another machine of that kind, alternately with `23df9d0`.

| scenario | longest stall, ms | of payments and voice | added to the worst call, ms | verdict |
| --- | --- | --- | --- | --- |
| `failover-storm`, seed 41 | 422 | 84 | 58.2 | void: the harness was 21 ms late |
| the same on `23df9d0` | 402 | 66 | 9.3 | passes |
| seed 42 | 464 | 153 | 19.0 | passes |
| the same on `23df9d0` | 444 | 70 | 21.1 | balance fails |
| seed 43 | 395 | 69 | 12.1 | passes |
| the same on `23df9d0` | 3,057 | 78 | 29.2 | stall and balance fail |
| `fleet-thin`, 700 shops | 835 | 201 | 16.0 | passes |

The void run had 151 s of steal time, and the others at most 62 s. Seed 41 has thus missed the 30 ms of voice in both of its runs
with the fixes, each time with the most steal time. No run has separated the seed from the steal time.
