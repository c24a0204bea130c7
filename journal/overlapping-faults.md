# Two faults that overlap

All figures are simulated.

## Problem

An independent check stalled traffic for up to 8.2 s with two faults, although 20,000 fuzz seeds had passed. That fuzzer placed its faults
independently, so one rarely hit the short recovery from another. It also judged the 3 s only in seeds with a single hub fault.

## The fuzzer

The family `overlap` takes the ordered pair of 18 fault kinds from the seed, and starts the second 0 to 3 s after the start or end of the first.
Four seeds in ten add a cut of one uplink or one leg that exists from the start. Those cuts found the worst stalls, because nothing shows
them until the hub is needed. Every seed is judged.

With the gateways of `68382b9` (commit `ba4f82c`), 31 of seeds 0 to 1,295 failed, in 43 s on four cores. Seeds 128, 132 and 1225 are the
standby that lacks an uplink (8.0 to 10 s). Seeds 10, 181, 486 and 487 are a hub that fails during an upgrade (3.0 to 4.4 s).

## What it found

The cases are files of `scenarios/overlap/`, or seeds. The first figure of a row includes the changes of the earlier commits.

| cause | change | case | stall before, after (s) |
| --- | --- | --- | --- |
| The connector kept a path that only the previous hub had reported. | A hub reports every uplink. | `standby-lacks-an-uplink` | 8.7, 0.33 |
| The connector answered a handshake through the dead hub, until the old session had been silent for 2 s. | It answers through the hub that relayed the Initial. | `hub-fails-in-shop-upgrade` | 3.3, 0.27 |
| | | `hub-fails-in-connector-upgrade` | 3.1, 1.6 |
| Only the active hub forwarded an invitation. | The standby does too. | `invitation-through-the-standby` | over 12, 0.01 |
| The test of two hubs needed a connected session. | Probes that the connector echoes without one. | `lossy-hub-in-upgrade` | 10.8, 1.6 |
| An overflow of a buffer disabled that test for 30 s. | Only a present queue does. | seed 1359 | over 10, under 3 |
| The standby was lossy too, or the shop returned to a hub that it had found lossy. | A third hub is the reference. | seeds 60, 1677 | 9.0 and 8.3, under 3 |
| The test used an uplink that did not reach the standby. | It uses one that reaches both. | seed 3477 | 3.9, under 3 |
| A path failed after the routes had left it, and kept its chunks. | Its failure returns them. | seed 7719 | 5.5, under 4.1 |
| A fall of the MTU took eight timeouts. | Packets are small while a probe is overdue. | seed 4683 | 6.1, under 3 |
| Active hub and standby each lacked a different connector. | A hub that lacks one causes a third tunnel. | `hubs-reach-different-connectors` | 9.5, 0.11 |
| QUIC did not repeat a lost handshake response in time. | A repeated Initial draws a copy. | seed 15044 | 6.2, under 3 |

The first three changes are in `b7d3273`, and the next three in `e750855`. [carriers](carriers.md) has the dropped port, which is one of the faults in eight of the 31 failures.

Probes through a hub that needs no session replaced a simpler idea: to leave any hub through which a handshake is slow. It was not built,
because a connector that restarts with 350 shops is slow through every hub, and all of them would move.

## What remains

REMAINING
