# Second independent review, promise check and soak

A model that had written none of the reviewed code did this review. It wrote the repairs in `crates/control`, of the guards and of the status port
itself, and nobody has reviewed those. Most findings came from reading, and were not reproduced before their repair.

## Changed tests

| change | verdict |
| --- | --- |
| The promise check excused bulk stalls in a flood. | Removed. In floods of 12 s, bulk stalled for at most 0.92 s. |
| It excused unrefused datagrams in an upgrade. | Removed. One of 42 upgrades then lost a datagram in silence, between two connectors under ECMP. After receipts were added there, none did in 38. |
| `overloaded_receiver_...` drops all bulk packets. | Accepted. Its earlier workload now fails, but the backlog keeps packets in order and cannot produce it. Without the overload report, the test still fails. |
| `chunks_of_a_stalled_subflow_...`, `handshakes_of_a_path_...`, `overloaded_connector_...` | Accepted: the same properties for the best path, for two subflows, and at four times the rate. |
| The sweep test expects 10% loss to be repaired. | Accepted: it is stricter there, and 40% shows loss. |
| The differential test compares `getpeername`, and repeats a `connect` after `EADDRNOTAVAIL`. | Accepted: both networks get the same bounded wait. |

The check gained a lossy uplink, a connector's full disk, and a test that a full disk prevents only the acknowledgement. Its full disk had a
race: a gateway could write its policy before the filler, which aborted one run.

## Findings

| finding | state |
| --- | --- |
| A timed-out etcd write could replace later acknowledgements. | fixed by compare-and-swap |
| A hub confirmed an enrollment whose token was revoked between its read and its write. | fixed. A token that is used between the operator's own read and write is still confirmed, and then replaced |
| With the files of `init`, a connector's guard was empty after a boot. | fixed for enrolled shops. A connector with a partial `prefixes` list narrows the guard to it until the store answers |
| A power cut could empty a shop's saved ranges, and so its guard for other shops. | fixed |
| `init` put the unencrypted status port on a hub's public address. | fixed, except for hubs with a DNS name, which get a warning. The first repair took 198.18.0.0/15 for public, and broke two tests |
| A shop never dialled a third hub while two reached some other connector. | fixed |
| With over 40 watched connectors, the last services could not fail over. | fixed |
| The hub's receive ring could reorder a GRO batch and a datagram. | fixed |
| A late report could shrink the window below one packet. | fixed |
| After a hub's stall of over 100 ms, its corrected arrival time can step back, and `update_rate_and_loss` wraps that into an interval of 4,295 s. | fixed after the build that the check below ran on |

## The check on `3604743`

`docs/promises.md` has the figures. The timed run passed. The soak failed `test_flows_resume_within_3_s` in one event, and was not repeated.

| seconds | event |
| --- | --- |
| 388.2 to 393.4 | `connector-0` is cut off. `ss` shows the zero-window probes of its socket to the slow reader backing off to 4 s. |
| 395.2 to 395.8 | It is paused. The next probe leaves at about 395.2 s and gets no answer, and the timer becomes 8 s. |
| 403.5 | The timer expires, and the upload resumes. |

An upload and a payment connection of the same shop stalled from 388.1 s to 402.9 and 403.2 s. Their sockets were not sampled, but the times fit the
same doubling. Its other flows resumed by 393.6 s. The check allows each fault's duration once more, which ended at 398.7 s.
An earlier soak had a similar stall of 6.4 s after two cuts. The allowance is unchanged.

`TCP_RTO_MAX_MS` (Linux 6.15) on the gateway's sockets could bound their backoff. It was not tried: it also shortens the time after which the kernel
gives up, and it does not bound the server's backoff.

Median memory by third was 4.7, 11.1 and 11.2 MB in the shop, and 6.2, 6.9 and 7.5 MB in the hub. The hub's is within the test's limit, but still rises.
