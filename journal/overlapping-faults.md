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

## The last 18 seeds

On `418542e`, 18 of seeds 0 to 19,999 stalled: ten with a hub that loses 60%, and eight at an RTT of 250 ms or more. The changes of one commit were measured together.
`aa057c5` left three failures, and has all rows but the last three, which are in `60a2c36`.

| cause | change | seeds | stall before (s) |
| --- | --- | --- | --- |
| No test ran within 30 s of a buffer's overflow. | 40% loss or an overdue confirmation starts one there. | 1359, 2667, 6519, 14973 | 4.8 to over 10 |
| Only the peer's answers show a loss, so a loss of 84% per round trip was measured as 0. | Any overdue handshake or chunk starts a test, with a backoff of its own. | 8813, 17985 | 7.6 to over 10 |
| A run of lost probes counted as four, so the worst hubs took longest: 2.7 s on a satellite. | A run of over 250 ms counts in full. | 1173 | 4.6 |
| A new standby was dialled only on unmetered uplinks, even if all were down. | It is then dialled on the metered ones. | 14647 | 5.1 |
| A connector invited a restarted shop after 2 s of silence. | After 0.5 s if a receipt is overdue. | 13601, 18021 | 3.2 |
| A starting shop gave two silent hubs 2 s. | 0.75 s. | 17579 | 3.9 |
| Queries took the satellite, because LTE was metered. | Those that follow a change take both. | 6455, 19896 | 3.1 to 3.2 |
| A comparison ended just before a new hub's first answer, and began again. | The handshake extends it. | 3924 | 3.1 |
| After a fall of the MTU, packets stayed large for one more timeout. | 32 unreported packets lower the size at once. | 5578 | 3.5 |
| A hub answered only the first copy of a query, on a path that was cut toward the shop. | It answers each copy. | 6519 | 4.5 |
| A move for the sake of one connector restarted the handshakes with the other. | The move is graceful for sessions that the previous hub still served. | 13601 | 3.6 |

For the last row, `4826e34` first kept every nearly complete handshake. One whose Finished was lost with the hub then waited for its timers,
which `handshake_that_only_the_shop_completed_is_replaced_after_a_failover` caught.

## The last four seeds

On `60a2c36`, seeds 3741, 10757, 18344 and 19395 stalled for up to 3.19 s. After the revert of the rate controller, on `42a6254`, they were 1173, 10757, 18924 and 19395.
Seeds this close to the limit change with every build, so one sweep ran with the limit lowered by 350 ms. It listed 19 seeds, of which ten restart the shop.
The changes are in `0cf7457`.

| cause | change | seeds | stall before, after (s) |
| --- | --- | --- | --- |
| The hub announced a connector's upgrade on a path that had failed. The shop asked again only after a failure of all paths. | It asks whenever a path recovers. | 19395, 3741 | 3.06, 2.69 |
| A hub that was known to be lossy answered a comparison just before a healthy one. | The shop waits for a hub of the best rank. | 10757 | 3.02, under 2.65 |
| A starting shop named its connectors only once its policy was confirmed, and its handshake waited for the hub's report. | The first query names those of the stored policy. | 1173; 6455 | 3.03, 2.62; 2.84, 2.47 |
| It gave a preferred hub 300 ms that had already answered, or had been silent for longer. | It waits only for a hub that can still be that close. | 2891, with the row above | 2.80, 2.48 |

The first change had been left out once, because `lossy-links` then had a payment p99 of 48 ms against its 45. That was chance, and the scenario passes with it now.
Seed 18344 no longer failed on `42a6254`, so it was not traced; it has 2.56 s.

Shops whose two hubs fail together at an RTT of over 350 ms are the next closest, at 2.75 to 2.85 s. They dial a third hub 250 to 500 ms after the second has failed.
Dialling at once was not tried: every short outage of an uplink would then cost handshakes.

That left seed 18924, at 3.43 s. A probe raised one session's rate to twice the link's, and the buffer overflowed for 2.5 s, which lost another session's handshake and its copies.
It passes since the controller's changes up to `c7ab398`.

## Four more seeds

On `54828a8`, seeds 0 to 19,999 of `overlap` and 0 to 2,999 of `mixed` pass. The first range guided the changes above, so seeds 20,000 to 39,999 ran once afterwards, and 4 fail.
None breaks an invariant or resets a flow needlessly. Each has a lossy hub, and only LTE of 300 ms or more beside a satellite.

| seed | stall, limit (s) | what the log shows |
| --- | --- | --- |
| 23493 | 3.54, 3 | A hub loses 20% during a connector's upgrade. The test takes 1.6 s; LTE is metered, so control traffic uses the satellite. |
| 28897 | 4.13, 3 | The same during a connector's restart, and the first test ends without a finding. |
| 28713 | 4.55, 4.53 | A restarted shop leaves a lossy hub for a standby that lacks its faster uplink, and moves again. |
| 34077 | 3.28, 3 | Two hubs lose 60%, and it takes three tests to blame the active one. |

The case `overlap-1` has them. They pass since [handshakes cross two hubs](bug-hub-crash-in-upgrade-on-satellite.md) and
[long paths keep a third hub](bug-idle-shop-on-long-path-loses-both-hubs.md), with these further changes. A test on the fastest uplink, even a metered one, was not needed.

| cause | change | case |
| --- | --- | --- |
| Pairs of probes were 28 ms apart on a satellite, and each loss took 5/4 of the RTT to show. | At most 11 ms, and a later echo shows a loss. | all four |
| The shop left a lossy hub for one that lacked an uplink. | Among equals it prefers one with all uplinks. | 28713 |
| The new hub was lossy too, and was tested 1.8 s later, against the hub that had just failed. | On a long path it is tested at once, against another. | 34077 |
| The reference hub exited during the test. | The test starts again with another. | 9795 |
| Bursts had raised the estimate to 2.5 times the link's rate. After a failover, the repair of one lost packet waited in a queue of 0.8 s. | A long path then sends at 1.25 times its delivered rate, and at least half of the estimate. | `hub-faults`, 3.1 s |

## What remains

The fuzzer allowed 7.5 RTTs where that exceeded 3 s. Its limit is now 3 s for every seed.

Seeds 0 to 12,295 and the four above guided these changes. Seeds 40,000 to 59,999 then ran once, and all pass. The family has no shop
with only a satellite; `scenarios/overlap/` has three such cases, which pass with 2.5 to 2.95 s.
