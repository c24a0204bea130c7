# Journal

One entry per design decision: the problem, each option with its numbers, and what failed. An entry describes the code of its time,
so its constants and figures may have changed. The pages under [docs/](../README.md#documentation) describe the present product.
The last column marks entries whose design or results were replaced. "The first release" is commit `5796d34`, with protocol
version 1, and "the second release" is 0.1.0, commit `68382b9`.

Each file `bug-*.md` describes one bug: who found it, how it showed, its cause, its fix and its tests. The names such as
`store-11` are those of the [regression cases](../tests/regressions/README.md).

## Architecture and protocol

| entry | subject | superseded |
| --- | --- | --- |
| [architecture](architecture.md) | where inner tunnels end, and who sets each rate | partly: [large-packets](large-packets.md) has two subflows per path |
| [wire-format](wire-format.md) | messages that later releases can extend | |
| [handshake-hardening](handshake-hardening.md) | floods, copied disks, dropped ports and firewall rejects | partly: [carriers](carriers.md) changes a dropped port sooner |
| [correctness-review](correctness-review.md) | a review for wrong answers: what it fixed and left | |
| [design-review](design-review.md) | a review of the first release's code | partly: [handshake-hardening](handshake-hardening.md) and [af-xdp](af-xdp.md) change what it left |
| [design-work-list](design-work-list.md) | import cycles, cryptography providers, and the items of later design reviews that were not followed | |

## Congestion control

| entry | subject | superseded |
| --- | --- | --- |
| [controller-state-machine](controller-state-machine.md) | the present controller: three rate laws, and its constants | |
| [feedback-window](feedback-window.md) | a measured window, shares beside a call, and each mechanism removed alone | partly: [route-or-queue](route-or-queue.md) |
| [route-or-queue](route-or-queue.md) | a longer route, foreign traffic or noise; the first download; two recorded links | partly: [fewer-constants](fewer-constants.md) |
| [fewer-constants](fewer-constants.md) | one estimator of external delay, mechanisms removed alone, policers and the first download | reverted; see [single-changes](single-changes.md) |
| [single-changes](single-changes.md) | payments on lossy LTE, the overshoot of `Startup`, paused hosts, a hidden base delay | |
| [congestion-signals](congestion-signals.md) | marks against explicit feedback | |
| [controller-alternatives](controller-alternatives.md) | rate rules, estimators and coupling | partly: [controller-state-machine](controller-state-machine.md) |
| [rate-controller](rate-controller.md) | the first controller and its constants | yes: [controller-state-machine](controller-state-machine.md) |
| [cruise](cruise.md) | an empty queue beside a call | yes: [controller-state-machine](controller-state-machine.md) |
| [noisy-hosts](noisy-hosts.md) | scheduling noise and unsteady links | partly: [controller-state-machine](controller-state-machine.md) |
| [jitter-and-loss](jitter-and-loss.md) | load under jitter and random loss | yes: [controller-state-machine](controller-state-machine.md) |
| [thin-senders](thin-senders.md) | fairness at low rates | yes: [controller-state-machine](controller-state-machine.md) |
| [routed-queues](routed-queues.md) | marks and drops for routed IP | |
| [routed-fast-path](routed-fast-path.md) | TUN offloads, batches and taps | |
| [uncoupled-control](uncoupled-control.md) | reproducing the failures of nested tunnels | |

## Paths, calls and failover

| entry | subject | superseded |
| --- | --- | --- |
| [path-moves](path-moves.md) | moving calls without herding | |
| [voice-duplication](voice-duplication.md) | copies on a second path | partly: [redundancy](redundancy.md) |
| [redundancy](redundancy.md) | repeats and copies by need | |
| [rare-loss](rare-loss.md) | payments at 0.1% loss, and outages that passed for loss | |
| [failover](failover.md) | who detects a hub's failure, and what is resent | partly: "Copies through the standby" replaces the stall of 191 ms, and [host-pauses](host-pauses.md) changes the timeouts |
| [degraded-hubs](degraded-hubs.md) | hubs that lose packets or freeze | partly: [hub-choice](hub-choice.md) and [overlapping-faults](overlapping-faults.md) |
| [host-pauses](host-pauses.md) | gateways whose hosts pause | partly: [busy-hosts](busy-hosts.md) |
| [busy-hosts](busy-hosts.md) | links that stayed half empty while hosts paused | |
| [idle-shops](idle-shops.md) | the traffic of a shop without payload | |
| [policy-push](policy-push.md) | the time from a push to the last acknowledgement; deltas | |
| [sites-and-cells](sites-and-cells.md) | the nearest site; the hub derived from the connector; pings on unused legs | |
| [hub-choice](hub-choice.md) | one state and one rank per hub; when a pausing hub is left | |
| [overlapping-faults](overlapping-faults.md) | a fuzzer for pairs of faults, and the stalls that it found | |
| [carriers](carriers.md) | small MTUs, dropped ports and forged source addresses | |
| [tcp-fallback](tcp-fallback.md) | networks that block UDP: TLS under the tunnel, without a second queue or recovery | |
| [false-resets](false-resets.md) | held SYNs and firewall rejects under hub faults | |
| [payment-recovery](payment-recovery.md) | payments and handshakes with short buffers | |
| [recovery-mechanisms](recovery-mechanisms.md) | what each recovery mechanism gains, measured by switching it off | |
| [age-bound](age-bound.md) | a datagram's age without synchronized clocks | |
| [realtime-overload](realtime-overload.md) | real-time flows above the link's rate | |
| [write-deadline](write-deadline.md) | a pause between the age check and the write | |

## Applications and hosts

| entry | subject | superseded |
| --- | --- | --- |
| [interception](interception.md) | how traffic enters and leaves a gateway | partly: [fail-closed](fail-closed.md) changes the guard and the local routes |
| [tcp-semantics](tcp-semantics.md) | handshakes, errors and resets as through a router | |
| [connector-pools](connector-pools.md) | finding the connector of a flow | |
| [segmentation](segmentation.md) | replies, segments and flows between shops | |
| [fail-closed](fail-closed.md) | uplink routes, the guard, rules within a shop, and undoing an upgrade | |
| [gateway-addresses](gateway-addresses.md) | access rules for the gateway's addresses in other LANs | |
| [kernel-tables](kernel-tables.md) | each device's share of the connection tracking and neighbor tables | |
| [user-namespaces](user-namespaces.md) | large nftables transactions, and telling damage from other programs' updates | |
| [configured-prefixes](configured-prefixes.md) | what `prefixes` cover, and what a host cannot know at boot | |
| [huge-pages](huge-pages.md) | huge pages for the heap of a busy hub or connector, within a bound on memory | |
| [socket-windows](socket-windows.md) | the windows of applications' sockets: distant servers, and the cost of a backlog | |
| [nftables-cost](nftables-cost.md) | what the rules and a datagram's write cost a connector, and the shortcuts for established flows | |
| [breakout](breakout.md) | guests' internet traffic beside a call | |
| [isolation](isolation.md) | shares of flows and memory | |
| [memory](memory.md) | returning the memory of a burst; huge pages and purging | |
| [upgrades](upgrades.md) | replacing a process without a reset | |
| [host-faults](host-faults.md) | logs, disks and firewalls | |

## Control plane

| entry | subject | superseded |
| --- | --- | --- |
| [store](store.md) | the directory, etcd and restores | partly: [trust](trust.md) signs the inventory and limits writes; [start-without-the-store](start-without-the-store.md) needs no fallback |
| [enrollment](enrollment.md) | tokens, the inventory file, and the cost at 10,000 shops | partly: [trust](trust.md) changes the tokens |
| [start-without-the-store](start-without-the-store.md) | how a restarted shop confirms its policy while the store is down | |
| [central-settings](central-settings.md) | uplinks and budgets in the policy; counting bytes | |
| [trust](trust.md) | what a hub's files permit; key rotation | |
| [store-hash-chain](store-hash-chain.md) | forks of the inventory and of etcd's members; three rollbacks that nothing can detect | |
| [operators-and-audit](operators-and-audit.md) | operators' keys and roles; the helpdesk's tokens; the audit trail | |
| [fleet-health](fleet-health.md) | shop health, call records and staged policies | partly: [reported-figures](reported-figures.md) |
| [reported-figures](reported-figures.md) | status against the lab's record; a shop's history; rollback and budgets | |
| [remote-diagnosis](remote-diagnosis.md) | status, throughput tests and captures from the centre | |
| [link-load](link-load.md) | when a link is full; samples of the load; top talkers | |
| [labels](labels.md) | labels beside an inventory that 0.2.1 verifies; removal of shops; a carrier's alert | |
| [web-pages](web-pages.md) | the fleet's pages, and the package rollout | |

## CPU time

| entry | subject | superseded |
| --- | --- | --- |
| [batching](batching.md) | the cost of a packet | partly: [datapath-cost](datapath-cost.md) |
| [datapath-cost](datapath-cost.md) | each redesign of the data path, and the roofline | partly: [capacity](capacity.md) replaces its measure of cost |
| [connector-cost](connector-cost.md) | the connector's redesigns: merged acknowledgements, coalescing and buffers | partly: [capacity](capacity.md) collects streams for longer |
| [fast-path](fast-path.md) | three stages under the session; the call stage; prefetching and a lower fixed cost, which failed | |
| [fast-path-uploads](fast-path-uploads.md) | the receive stage: batches, writes from the packet, confirmation at report time | |
| [fast-path-downloads](fast-path-downloads.md) | the send stage: timers per subflow, bursts without the scheduler, reads into the send buffer | |
| [flow-table](flow-table.md) | cached verdicts, the rule index, the dispatcher, slots for voice, and routed packets in the simulator | |
| [fast-path-events](fast-path-events.md) | half the writes and reports of a full connector; staged prefetches; direct packets for video | |
| [hub-datapath](hub-datapath.md) | the hub's redesigns, its receive ring, and each batching rule | partly: [priority](priority.md) has two rings |
| [hub-fast-path](hub-fast-path.md) | prefetches that work, relaying in stages, and the cost of a lightly loaded worker | |
| [capacity](capacity.md) | capacity on given cores with the kernel counted; direct packets and other savings per call | |
| [capacity-benchmark](capacity-benchmark.md) | the benchmark with loss, other mixes and several hubs, and its runs of the fast path | |
| [shop-memory](shop-memory.md) | a shop's resident memory | |
| [large-packets](large-packets.md) | large QUIC packets for video and bulk | |
| [af-xdp](af-xdp.md) | AF_XDP at the hub, and why it was removed | |
| [overload](overload.md) | a full worker or leg | partly: its second half, on rate limits, replaces the first's conclusion, and [priority](priority.md) replaces its backlog and drop rules |
| [priority](priority.md) | voice and payments ahead of bulk in every queue for CPU time | |

## Lab and checks

| entry | subject | superseded |
| --- | --- | --- |
| [simulator](simulator.md) | the simulator, its fuzzer and the bugs found | partly: [simulated-cpu](simulated-cpu.md) |
| [simulated-cpu](simulated-cpu.md) | CPU time in virtual time | |
| [link-emulator](link-emulator.md) | the emulator of the namespace lab | partly: [hosted-shops](hosted-shops.md) |
| [lab-cost](lab-cost.md) | the lab's own CPU time | partly: [hosted-shops](hosted-shops.md) |
| [hosted-shops](hosted-shops.md) | shops in the lab's threads; late and lost bytes | |
| [field-cases](field-cases.md) | failures reported for similar products, and their tests | |
| [differential-test](differential-test.md) | random socket calls against a router | |
| [promise-check](promise-check.md) | the independent check, mutants and a soak | partly: [promises-behind-a-router](promises-behind-a-router.md) |
| [promises-behind-a-router](promises-behind-a-router.md) | the same check with a router and degraded nodes | partly: [independent-review](independent-review.md) |
| [independent-review](independent-review.md) | a review of changed tests and of the store; the repeated check and soak | |

## Runs

| entry | subject | superseded |
| --- | --- | --- |
| [cost-of-the-fixes](cost-of-the-fixes.md) | throughput before and after the fixes of the `bug-*.md` entries | |
| [final-checks](final-checks.md) | the original scripts, the timed cases and a soak after those fixes | |
| [fleet-on-one-machine](fleet-on-one-machine.md) | `failover-storm` and shares of `fleet-thin` after those fixes | |
| [final-measurements](final-measurements.md) | the second release against the first, with every failed and void run | yes: earlier code |
| [second-release-checks](second-release-checks.md) | the comparison with the first release, its open faults, and the final promise check | all but the final check: earlier code; its faults are traced in [false-resets](false-resets.md) and [differential-test](differential-test.md) |
| [fleet](fleet.md) | the runs on several machines, void ones included | |
| [where-the-time-goes](where-the-time-goes.md) | the main job at full size: its phases, what the machines did, and the limit | |
| [cells-in-the-lab](cells-in-the-lab.md) | cells instead of roles on several machines; which machines were on time | |
| [fleet-tail](fleet-tail.md) | needless hub changes and lost goodput on hosts that pause for up to 0.6 s | |
| [slow-connectors](slow-connectors.md) | starvation on a connector without CPU time, and how shops leave a slow one | |
| [recorded-noise](recorded-noise.md) | replayed pauses and delays, the stalls over 3 s, and the list of runs of 4,200 shops | partly: [fleet-tail](fleet-tail.md) |
| [silent-drops](silent-drops.md) | a dropped port, a policer and dropped offload batches on a leg | |
| [alerts](alerts.md) | one alert for one cause; false transport changes and loss after a site fails | |
| [routes-in-a-partition](routes-in-a-partition.md) | which connector publishes the best route while sites cannot reach each other | |
| [status-tls](status-tls.md) | a certificate for the status port that is derived from its token | |
| [test-stability](test-stability.md) | the causes of intermittent failures of the tests with real gateways | |
| [baseline](baseline.md) | early builds against the first working one, `94d74b4` | yes: earlier code |
| [acceptance](acceptance.md) | every acceptance run of the first release | yes: earlier code |
| [first-release-results](first-release-results.md) | the first release's figures and its comparison with other tunnels | yes: earlier code |
