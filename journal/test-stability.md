# Tests on a machine with pauses

## Problem

The tests with real gateways failed now and then, each time in another place. A real-time thread per core measured
pauses of the virtual machine of 40 to 200 ms every few minutes, and two of 0.8 and 1.0 s in 90 minutes.

## Method

Four to seven tests ran at once on eight cores. One to three times a second, a real-time process occupied a random core
for 20 ms up to 100, 150, 200 or 250 ms, with the tests' threads on that core pinned to it, as under a hypervisor. The
output of every failure was kept.

## Faults of the product

| symptom | cause | change |
| --- | --- | --- |
| 4% of loss after a fallback to TCP | The monitors inferred an outage from two samples a second, and missed one of 860 ms. | `Path` classifies each gap when it finds it. That replaced three rules. |
| Then still 1%, in 4 of 42 runs | A hub drops bulk packets until the second TLS connection arrives. | No gap on TCP counts as loss: 0 of 42 runs. |
| A staged push was rolled back for a missing connector | One report after a connector's pause made a shop fail. | The fault needs 2 s, like that of an uplink. |
| A throughput test ended with a change of hub | Nothing postponed a return to the preferred hub. | A test does. The one captured failure was a real failover instead, so the test now has one hub. |

## Faults of the tests

- The wait for a policy's rules matched a rule that exists without a policy.
- Three checks of the age limit could not fail, because the probe skipped every datagram but its own.
- Assertions directly followed asynchronous events: `SIGSTOP`, a shop's events at its hub, and published routes.
- A probe panicked on `EPERM`, with which a gateway's host correctly fails closed while it follows a new route.
- Two tests had speed limits: 90% load in four directions in the same second, and BBR's mean rate over an emulated link.
  The median rate alone did not help (3 of 4 runs failed); with CUBIC it did.

## A single datagram

A correct gateway drops a real-time datagram in a pause of 150 ms.

| option | result |
| --- | --- |
| Wait longer. | The datagram never arrives. |
| Send until one arrives. | A gateway that loses each flow's first datagram would pass. |
| Measure pauses on every core, and repeat a probe only after 100 ms of them. | Chosen. It also keeps a pause from passing for a denial. |

## A wrong attempt

A flag for an absent interface in a shop's report added one byte per uplink. With it, the simulated fairness of
`base-delay-behind-a-queue` was 0.912, below its limit of 0.95, so that check is sensitive to any change of timing. The
report's existing text field carries the cause instead.

## Races that the fast path and the kernel limits added

The new cases ran twice on a busy machine, and the others once.

| case | failure | cause | fix |
| --- | --- | --- | --- |
| `sites-1` | 2 of 2 runs | It read `delivered_bytes` directly after an echo. Bulk now counts as delivered at the next report. | It waits for the counter: 0 of 13 runs fail. Six older cases selected a connector by that counter, and would have passed with the wrong one. They wait too. |
| `downgrade-1` | 1 of 2 | `nft list ruleset` aborted, probably because a gateway replaced a table meanwhile. A loop of replacements and listings did not reproduce it. | It repeats the listing. |
| `operator-8` | 1 of 1, then 0 of 10 | All shops were on one hub after 3 s. A shop that starts before its hub has a connector can take a minute to move; that this happened is a guess. | The set-up waits for both hubs. |
| `overlap` seed 28713 | with several intermediate builds | A shop left a lossy hub for one that lacked an uplink, and moved again: 3.1 to 3.4 s. With other seeds, the scenario failed 14 of 24 times on 0.2.1. | None. Since cells it passes 8 of 8 seeds, perhaps only because the order of hubs has changed. |

The differential test with static routes failed once on an intermediate build, and its output was lost. It passed nine later runs.
