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
| The standby was lossy too, or the shop returned to a hub that it had found lossy. | A third hub is the reference. | seeds 60, 1677 | 9.0 and 8.3, under 3 |
| The test used an uplink that did not reach the standby. | It uses one that reaches both. | seed 3477 | 3.9, under 3 |
| A path failed after the routes had left it, and kept its chunks. | Its failure returns them. | seed 7719 | 5.5, under 4.1 |
| A fall of the MTU took eight timeouts. | Packets are small while a probe is overdue. | seed 4683 | 6.1, under 3 |
| Active hub and standby each lacked a different connector. | A hub that lacks one causes a third tunnel. | `hubs-reach-different-connectors` | 9.5, 0.11 |
| A shop whose half of a handshake was complete measured no loss. | An overdue confirmation starts a test. | `shops-connect-through-a-lossy-hub` | 3.9, 0.99 |
| QUIC did not repeat a lost handshake response in time. | A repeated Initial draws a copy. | seed 15044 | 6.2, under 3 |

The first three changes are in `b7d3273`, and the next two in `e750855`. [carriers](carriers.md) has the dropped port, which is one of the faults in eight of the 31 failures.

Probes that need no session replaced a simpler idea: to leave any hub through which a handshake is slow. It was not built,
because a connector that restarts with 350 shops is slow through every hub, and all of them would move.

`e750855` also let the test run within 30 s of a buffer's overflow, which cured seed 1359. The probes then added to the overload of a shared
upstream, and calls in `traps/split-calls` lost up to 10% instead of 3%. `ad1bdc8` restored the rule. Testing while the uplink's own loss is low was not tried.

## What remains

On `418542e`, 18 of seeds 0 to 19,999 fail. Each is a stall; none breaks an invariant or resets a flow.

| seeds | stall (s) | cause |
| --- | --- | --- |
| 1359, 2667, 14973 | 4.7 to over 10 | A hub loses 60%, and the rule above prevents its test. |
| 8813, 17985 | over 10 | A hub loses 60% on its leg during a handshake, and no test gives a verdict. Not traced. |
| 1173, 6519, 12704, 14647, 18021 | 3.3 to 7.8 | A hub loses 60% beside a second fault. Finding that takes several round trips more than finding a dead hub. |
| 3741, 3924, 5578, 6455, 13601, 17579, 19395, 19896 | 3.0 to 4.0 | The shop's best uplink has an RTT of 250 ms or more, and the two recoveries take their round trips one after the other. In six, that uplink is metered, so the shop uses its satellite. |

The `mixed` family passed seeds 0 to 3,499 on `a4f1caa`, and 3,500 to 5,999 on `f16ea8c`. Two of its seeds fail on `418542e`:

- Seed 55: a connector has an open flow to a shop that restarts, and prefers another connector. The session is idle, so the invitation and
  the flow's reset wait 21 s. An invitation for unconfirmed bytes changed nothing. Since cured: the connector also invites a shop
  whose hub has sent no signal for 2 s.
- Seed 880: one undelivered datagram is not refused. Each upgrade of its shop restarts the 830 ms wait for its receipt, five upgrades follow each other
  within a second, and the shop is killed 20 ms before the last wait ends. The handover does not carry that deadline.
