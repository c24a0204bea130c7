# The baseline

The tag `baseline` is commit `94d74b4f01727d2ad034d31208da4c1ad25af93c`. It passes `nestgate demo`,
the applications test, and `reference-shop` with `--basis brief` under both runners. Later work is
measured against its release build.

## Figures

`scenarios/reference-shop.toml`, seed 101, full length. The namespace run had 8 cores of a 32-core
AMD EPYC virtual machine, while compilers loaded 16 others.

| check | limit | simulated | namespaces |
| --- | --- | --- | --- |
| voice delay added, p99, all shops, settled (ms) | 30 | 3.7 | 18.3 |
| fiber load (%) | 90 | 99.9 | 99.4 |
| voice delivered (%) | 99 | 100 | 100 |
| target: voice delay added, uploading shops (ms) | 5 | 1.9 | **11.2** |
| target: voice delay added, both directions full (ms) | 10 | 3.7 | **18.3** |
| target: goodput up (%) | 88 | 93.4 | 93.2 |
| target: goodput down (%) | 82 | 92.8 | 92.7 |
| target: payment delay added, p99 (ms) | 25 | 3.8 | 18.9 |
| target: voice stall when fiber fails (ms) | 150 | 90 | 91 |
| target: payment stall when fiber fails (ms) | 200 | 84 | 88 |

In namespaces the hubs carried 564 Mbit/s at 0.64 Gbit/s per hub core, and 0.24 Gbit/s per hub or
connector core. Peak memory was 59 MB for a shop, 14 MB for a hub and 59 MB for a connector.

The demo added 12.1 ms to voice at 99.8% load, and its hub crash stalled flows for 228 ms. An earlier
run of it was void, with the emulator 6.4 ms late.

## The first candidate failed

`fc93b92`, nine commits earlier, was the first to pass the demo and the applications test. It passed
`reference-shop` in the simulator (5.8 ms), but failed twice in namespaces: 35.8 ms on 8 cores, and
47.4 ms on 16. The host was noisier in those runs (emulator 1.2 and 1.7 ms late at p99, against
0.3 ms above), so the code may not explain the whole difference. The commits in between were not
measured.

## Against `eb6c0d7`

Release builds of both commits ran alternately on an otherwise idle 32-core machine, in namespaces, at full length. The
three values are the file's seed, 2 and 3. In the first round the host withheld CPU time, and `herding` and `hub-faults`
were void for both commits; those values are in parentheses.

| scenario | figure | baseline | `eb6c0d7` |
| --- | --- | --- | --- |
| `reference-shop` | verdict | fail, pass, fail | pass, pass, pass |
| | voice, uploading shops (ms) | 4.8, 3.0, 46.9 | 3.1, 3.0, 3.7 |
| | voice, worst shop, settled (ms) | 41.9, 29.2, 60.0 | 4.4, 4.3, 4.8 |
| | goodput up (%) | 93.4, 93.4, 93.3 | 93.3, 93.3, 93.3 |
| | Gbit/s per hub core | 0.68, 0.71, 0.76 | 0.74, 0.74, 0.77 |
| `herding` | verdict | void, fail, fail | void, pass, pass |
| | voice, worst shop (ms) | (93), 57, 47 | (37), 10.2, 9.7 |
| `hub-faults` | verdict | void, pass, pass | void, pass, pass |
| | stall of payments and voice on fiber (ms) | (289), 191, 191 | (228), 191, 191 |
| | voice, worst shop (ms) | (90), 16.9, 18.7 | (34), 12.8, 12.4 |
| `single-flow` | Gbit/s | 1.4, 2.2, 2.5 | 1.8, 3.5, 3.7 |
| | voice (ms) | 42, 21, 25 | 73, 84, 36 |

- On a quiet machine the baseline's uploading shops can be as fast as the new code's, so that gain is inside the baseline's
  range. The gain is in the worst shop and in `herding`.
- The hub-failure stall and the hub's CPU at light load did not change.
- The faster single flow costs voice its 30 ms. It saturates a worker, and nothing yet keeps that worker's backlog short.
