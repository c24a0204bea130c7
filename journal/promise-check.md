# Checking the checkers: an independent test, mutants and a soak

## Problem

The lab's generators, checker and gateways were designed together, so they can share a wrong
assumption. And a checker that passes proves nothing until it has been seen to fail.

## A second checker

`tests/promises/` was written from the promises and the manual. It uses Python sockets, the operator's
commands and the flow log. Three choices matter:

- **Slow readers.** An early acknowledgement is only visible if a gateway dies while it holds bytes
  that the application's host has not taken. With prompt readers that window is microseconds.
- **Versions that show in traffic.** The flow log says which version a gateway claims. Each version also
  permits a different port, so a connection shows which one it enforces.
- **Two pushes at once, every 2 s, for the whole run.** It was meant for promise 4, and broke promise 5.

### What it found

| finding | evidence | fix |
| --- | --- | --- |
| A policy push delayed voice. Both hubs sent up to eight parts unpaced, and each answer repeated the request. | p99 31.8 ms on 3 Mbit/s LTE, with spikes at the times of the pushes. In `promises/slow-links.toml`, simulated with 12 hubs: 42.2 ms. | One part per 75 ms of base RTT: 30.2 ms real, 26.7 ms simulated. No repeat while a request is outstanding: 23.5 ms real, 21.5 ms simulated. The simulated push takes 443 ms instead of 130 ms. |
| Closing a flow's UDP socket discarded its queue without a refusal. The simulator has no such socket. | 1 datagram among 250,000 in a soak of 15 minutes, and 1 in a later short run | The socket is connected to itself, drained with refusals, and then closed. |
| A download stopped although its links carried data. A delay spike had cut one path's rate to what its call used, so that path sent no bulk, and the head of the flow seems to have been left to it. | 6.25 s, once in a soak of 30 minutes on a busy host. Simulated with 170 ms spikes and hub cuts: up to 2,971 ms in 24 seeds. | Commit 7267bc7 gives every waiting flow a share of a slow path: 694 ms. `promises/delay-spikes.toml` went from 2,237 to 472 ms. |
| The lab's invariant 2 failed on correct runs, because a till with a backlog sent until the last instant of the drain. | a hub outage of 45 s with `timeout_s = 200` | A till starts no payment in the last 3 s. |

For the stalled download I first blamed the satellite subflow's stall timeout of 8 RTTs. A cap of 1.8 s, and
a limit on the age of its oldest chunk, each left all 24 results unchanged, so the missing bytes had not been
sent at all. Letting any path take a short range at the head of a flow, on top of 7267bc7, lowered the median
seed from 480 to 370 ms and the worst to 665 ms. It was not kept, because its cost elsewhere was not measured.

The check also made three boundaries explicit, which `docs/promises.md` now states: about 1% of refusals name a
datagram that did arrive, a connector that is silent for 30 s loses its flows, and a paused sender
cannot refuse what overflowed its socket.

### What was wrong with the test itself

| first version | false result | now |
| --- | --- | --- |
| Calls shared a Python process with the transfers, and had default socket buffers. | 1,165 "silently dropped" datagrams; the receive rates dipped for all shops together, at the server | a process of its own, with 32 MiB buffers |
| A refusal was timed when Python read it. | "refused 5.7 s late" on two overloaded cores | the kernel's timestamp of the ICMP packet |
| Time limits were extended by the longest single delay of the harness. | Many delays of 100 to 900 ms add up to a stall. | extended by their sum; not at all with `NESTGATE_TEST_TIMING` |
| The soak compared medians of descriptor counts. | 88, 103 and 154 by thirds, because a connector's count follows the shops that use it | the idle count after the run against the one before |
| Four shops with links of 6 and 4 Mbit/s, and a payment every 20 ms | It needed three cores, and starved its own fault injector. | three shops, 4 and 3 Mbit/s, 100 ms; the links are still over 99% loaded |

### Promises that only the lab had checked

A second list of the promises found three that the independent check did not cover, and one condition that no fault test had.

| promise or condition | how it shows from outside | shown to fail by |
| --- | --- | --- |
| A link rule holds from its acknowledgement. | Some versions deny fiber to voice. A datagram that takes less than LTE's one-way delay took fiber. | denying satellite instead |
| No payload is in clear, also while a shop is down. | a packet socket on each uplink | listening on the LAN too |
| A call leaves a failed connector. | Both directions resume while the fault lasts. | not tried |
| A gateway is short of CPU time. | It runs for 1 ms between stops of 20 to 100 ms, so datagrams come close to their age limit. | |

Signals throttle the gateway, because a nice value has no effect across sessions or against the lab's real-time priority.
A stop can fall between the age check and the write. The check excused one such write per stop until the
[write deadline](write-deadline.md), and now excuses none.

Still left to the lab and the Rust tests: wrong clocks, oversized datagrams, revocation and outages of over 20 s.

### Runs with these checks

These passed, and none was repeated. "Timing" means `NESTGATE_TEST_TIMING`, which allows nothing for a busy host.

| commit | run | longest stall | voice, ms at p99 |
| --- | --- | --- | --- |
| b30b102 | each fault, twice while the checks were written | 2.05 and 2.27 s | not judged |
| b30b102 | soak of 6 minutes, seed 2, 86 faults | 1.45 s | not judged |
| aa0ca9d | each fault, timing | 2.11 s | 11.3 to 18.5 |
| 1aa0d26 | soak of 30 minutes, seed 1, 452 faults, timing | 2.36 s | 11.0 to 16.8 |

An earlier soak, on four shared cores, could not confirm the 3 s limit, because its applications waited for up to 100 s.
This one had eight cores and a nice value of -15. Its longest stall was a slowly read download while a hub was
throttled. The next ones, about 2.1 s, were payments toward a shop that had just restarted.

Two timing runs on 4c9273a, a release build, **failed** their time limits. During both, another lab ran with real-time
priority on the same cores. Every check of bytes, order, age and policy passed in both.

| run | failure | evidence for the cause |
| --- | --- | --- |
| soak of 7 minutes, seed 2, 88 faults | 107 stalls of up to 43 s; 116 violations of the refusal rule, with refusals up to 28 s late | All began within the 132 s of the other lab's runs, the first of which was `hub-share`. The applications then waited for a core for up to 16 s in 20, and otherwise for 0.6 s at most. |
| each fault | one stall of 3.24 s | It began 9 s into a `hub-faults` run. The applications waited for a core for 2.33 s of it. |

The check was then repeated once on 2e76794, on an idle machine and in timing mode. All 16 tests passed.

### The last runs

The brief and `docs/promises.md` were compared with the tests a third time. No promise lacked a test. The age test was
weaker than the promise, which now covers a stopped gateway, so its two excuses went before these runs. All passed at
the first attempt.

| commit | run | longest stall | oldest datagram | voice, ms at p99 |
| --- | --- | --- | --- | --- |
| before be6f28a, development build | each fault, busy machine | 2.30 s | 134 ms | not judged |
| be6f28a, development build | soak of 9 minutes, seed 3, 136 faults, busy machine | 1.07 s | 135 ms | not judged |
| 3d2e169, release build | soak of 30 minutes, seed 1, 449 faults, timing | 2.29 s | 135 ms | 15.4 to 26.2 |
| 3d2e169, release build | each fault, timing, idle machine | 2.29 s | 134 ms | 11.3 to 15.1 |

The 26.2 ms is the closest that a run has come to the limit. Voice is judged only in the 8 s before the first fault, so
its p99 is the fourth worst of 400 round trips. The machine's load average was 24 then, and other work was not yet
confined to other cores. That is the likely cause, and was not confirmed.

These runs do not show that the write deadline works. No datagram came within 12 ms of its limit, and `SIGSTOP` did not
reproduce the fault before the fix. Its evidence is its unit test and the loop in [write-deadline.md](write-deadline.md).

## Mutants

Each mutant is one edit. The simulator ran the scenario, and real processes ran the independent test.
Unmutated, that binary passed the same checks, except the 30 ms test (41 ms, but no loss).

| promise | edit | scenario that fails | independent test that fails |
| --- | --- | --- | --- |
| 1 | `confirm_delivery` acknowledges every consumed byte | `promises/acknowledged-bytes`: invariant 2, 6 violations | acknowledged bytes: 51 |
| 1 | no `SO_LINGER 0` on application sockets | not run: the simulator has no sockets | premature end of stream: 233 |
| 2 | `DatagramReceiver` skips the order check | `promises/datagram-order`: invariant 3, 147 | order: 1 |
| 2 | a received datagram has no deadline | `promises/datagram-order`: invariant 4, 64 | age: 10; order: 2 |
| 3 | a shop never changes its hub | `failover/store-down`: a stall of 18.9 s | 3 s: 48 stalls |
| 3 | lost and expired datagrams are not reported | `rough-network`: invariant 5, 5,943 | delivered or refused: 42 seconds with silent drops |
| 4 | `VersionTracker` applies its disk without a confirmation | `hub-faults`: invariant 6, 12 | versions go down |
| 4 | every eighth version is acknowledged but not applied | not run | flows under an older version: 39 |
| 5 | the controller reads every queue as empty | `stacked-queues`: 9.7% of voice delivered, queue 737 ms | 30 ms: over 1% of voice lost |

**Two mutants survived at first.** The early acknowledgement passed `connector-faults`, whose readers are
prompt. The missing order check passed `rough-network`, whose reordering of 10 ms is shorter than the 20 ms
between datagrams. `scenarios/promises/` exists for these two, and runs in `cargo test`.

The first policy mutant did not trip the port probes. A shop carries nothing until its hub sends its
profile, and the current version follows at once. The second mutant was added to show that the probes work.

For the lab's checker, `check/tests/invariants.rs` has at least one history per invariant that breaks it and
asserts that no other is broken. Property tests cover reassembly (`reassembler.rs`, `send_buffer.rs`), the
replay window (`replay.rs`), the clock bound (`clock.rs`) and the version rules (`tracker.rs`).
