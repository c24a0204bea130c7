# A connector's upgrade with 350 shops on two cores stalled 16 s

[Upgrades](upgrades.md) reported it from a run in which the connector, three hubs, all shops and the link emulator shared two
cores. No fault of the gateways was found, and nothing was changed.

## Runs

`failover-storm` with one connector of one worker, which is upgraded after 6 s. The light load has ten tills and one thin upload
per shop. Two shops are processes and the others hosted. Namespaces on a busy machine, one run each.

| shops | load | cores for everything | harness late at p99 (ms) | payments' longest stall before the upgrade (ms) | from then on |
| --- | --- | --- | --- | --- | --- |
| 100 | light | 4 | 38 | 16 | 216 |
| 100 | full | 4 | 70 | 72 | 366 |
| 350 | light | 4 | 1,081 | 51 | 1,552 |
| 350 | light | 2 | 4,981 | 3,127 | 8,514 |

## Cause

The lab lacked CPU time. The stall follows the lateness of its own threads, which also run the shops' half of 1,400
handshakes, and on two cores payments stalled for 3 s before the upgrade. The handover itself took 26 and 79 ms in the two
runs in which it was read. No flow was reset, and no byte was lost.

The connector's own part was not measured alone. The handshakes of payments and voice already precede those of video and bulk
in its input.

## Tests

`scenarios/field/upgrade-many-flows.toml` covers the upgrade itself.
