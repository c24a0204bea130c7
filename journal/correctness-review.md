# A review for wrong answers

Loss recovery, redundancy, upgrades, connector pools, access rules and staged policies were written in parallel. A model
that wrote none of them read their code for lost or repeated bytes, wrong datagrams, panics, unbounded tables, policy
versions that go back, and denied traffic that passes. It did not read the congestion controller, the estimator, the shop's
hub selection or the etcd backend. Most faults lay between two features.

## Fixed

| Fault | Evidence before the fix | Fix |
| --- | --- | --- |
| A shop looked up its *connector's* identifier in the canary ranges. If a range included it, all shops applied the candidate to that connector. | A stable shop's upload was reset as denied. | Only a connector selects the text by its peer. |
| A receiver dropped copies only if its own policy called the flow real-time. During a push, the sender's can differ. | 7 deliveries of 3 datagrams. | Other flows remember 64 sequence numbers. |
| A real-time flow that changed class left datagrams in the old queue. They got later sequence numbers than newer ones. | The older datagram left second. | They expire when the next one is queued. |
| The probe after the last chunk waited for an idle path, but routed packets and datagrams have no numbers. | A lost last packet was repaired after 3,031 ms; now under 400 ms (simulated). | Only waiting chunks suppress the probe. |
| An upgrade discarded unreported receipts. | A delivered datagram counted as lost, which draws an ICMP error. | They are handed over. |
| After a failed upgrade, the new process can hold a closed stream's socket. epoll then gives its errors to the next stream with that index. | By reading. The test was not run on the old code. | `close` deregisters the socket. |
| Two real-time datagrams that another connector passes could swap, for example when that tunnel became direct. | By reading. | The receiver compares the sender's packet numbers per address pair, and an overtaken datagram expires. |
| A connector restored a deleted enrollment without writing the key that gateways watch. A hub that had just read the store refused the shop from then on. | One failure of the test; every run once the hub starts first. | The restore announces it. |
| A datagram that was lost between two connectors drew no ICMP error. | By reading. | The clock message carries a cumulative receipt, which needs no packet or timer of its own. |
| CoDel judged each fragment of a routed datagram. | See below. | Later fragments follow the first. |
| A routed packet was lost after a 200 ms pause of its connector. | See below. | Packets wait for a path. |

## The lost datagram of 30,000 bytes

The differential test had lost one in 5,000 sequences. The loss did not recur in 10,000 sequences around that seed, and the
routed queues dropped nothing, so its cause is inferred. Its 22 fragments wait behind each other, and CoDel dropped one once
that took 100 ms above the target. In simulation an idle 1 Mbit/s link lost a lone datagram, at a wait of 133 ms. In
namespaces, with four busy loops on the test's two cores, fragments waited 103 to 134 ms.

Now only the first fragment is judged. A lone datagram crosses 256 kbit/s, and an overload drops whole datagrams.
Under those busy loops, 2 of 2,500 sequences still differed, both in bursts of 40 unfragmented datagrams. The overload
controller had limited bulk to 16 kB/s, and the queue dropped packets as designed.

## The lost SIP request

The test that pauses a connector for 200 ms failed in 7 of 60 runs, four at a time on two cores. Two changes followed:

- A routed packet was refused the moment its class had no path. Now 64 packets per class and session wait for up to 2 s after
  the loss of the last path. Real-time packets and denied classes are still refused at once.
- A new shop moved to its hub worker 0.2 s after its start, when traffic had begun. It now moves at once.
  Three of the seven failures had no such move.

With both, 0 of 84 runs failed. They were not measured separately, and other changes were merged between the two builds.

## No fault found

Packet receipts, segments, reinjection and the handover of streams lose and repeat no byte: the flow's offsets decide, and
an unknown packet counts as lost. Key rotation, an unwritable disk and an upgrade lower no acknowledged policy version.
No index or duration from the network reached a panic.

## Left

None of these has a test.

- The memory limit covers streams only. Queues of datagrams and routed packets (4 MiB per class each) and incomplete segmented
  packets (about 3 MB) are bounded per session, not per gateway.
- Eviction for memory can reset a flow whose opening has not arrived. The opening then creates a flow that the peer has closed.
- An ICMP error is authorized by the packet that it quotes. Its own source address is not checked.
- A frozen new process delays the resets of closed streams until it is killed, after at most 30 s.
- The hub worker that a shop has left logs that shop as offline.

## `Edge` without a macro

`implement_edge!` became one generic implementation over the trait `EdgeRole`. A generic wrapper type would have had to
forward every method of `Gateway` too.
