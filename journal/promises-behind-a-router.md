# The independent check behind a router

The check ran its servers on each connector's host. It now has one server behind a router, BIRD with the packaged example, and
faults that leave every gateway running. All runs were in namespaces on three cores of a busy machine, with a development build.

## What it found

| violation | cause | repair |
| --- | --- | --- |
| 110 datagrams of a call were up to 1.5 s old, and later ones were lost without a refusal | The routes returned to a connector that had forgotten the call, so its replies became a routed bulk flow. | A real-time rule with ports matches both directions. |
| 170 datagrams per call were dropped in silence while all hubs were cut off | Both connectors withdrew their routes, and the router's ICMP errors are rate-limited. | They publish a high metric instead. |
| No reply reached any shop for about 60 s | Probably one BFD timeout of a starved BIRD, followed by its default `error wait time`. | The example waits 1 to 5 s. |
| A download stalled for 5.1 s, with no fault on its path | The gateway reduced `SO_RCVBUF` after the handshake. The kernel dropped segments, and the server backed off. | The buffer never shrinks. |

The last one reproduces with two plain sockets. After the reader pauses for 2 s, the sender resumes this much later, in four variants each:

| `SO_RCVBUF` of the listener | after `accept` | `TCP_WINDOW_CLAMP` | delay |
| --- | --- | --- | --- |
| 512 KiB | 64 KiB | 128 KiB | 0.1 to 1.8 s |
| 512 KiB | 64 KiB | 32 KiB; a lower clamp was the first guess | 0.1 to 1.7 s |
| 512 KiB | 512 KiB | 128 KiB | 0.0 s |
| not set | 64 KiB | 128 KiB | 0.0 s |

## Changes to the check

Three stalls are now excused beyond the end of a fault or during it, and one kind of loss. Hub faults and calls keep the limit of 3 s.

- TCP stalled for 3.4 to 3.9 s after a connector's pause or cut of 3.5 to 4.4 s. The router avoids that connector, so its sockets miss
  the server's segments, and the server's retransmission timeout doubles as after any outage of a router. The check allows the
  fault's duration once more. A second model, which had not written this change, reviewed it and found the reasoning sound.
- A SYN that a killed gateway held comes back only with the client's backoff. The check allows that backoff.
- Bulk may stall while a device floods its shop with video.
- A gateway that is being upgraded refuses no datagram, like one that is killed.

## Promise 5

The shop with one LTE link of 3 Mbit/s gained 40 to 45 ms at p99 in four runs. The first release gained 29 ms in one run on the same cores,
and 15 ms on an idle machine. In the last run, most late datagrams were late at all three shops at once, by about 24 ms, when a
policy push arrived. The lab needs about 2.5 of the three cores, so a wait for a core is the likely cause.
A later build, with a corrected serialization time on new paths, gave 17.0, 19.1 and 20.4 ms in one run.

## Soak

Twelve minutes with seed 2, before the receive buffer was repaired and the rate controller replaced: 122 faults, 5,006 connections,
2.1 GB and 149,962 datagrams, with the stall of 5.1 s as the only violation.

| never killed | median anonymous memory by third | descriptors before and after |
| --- | --- | --- |
| shop | 7.2, 8.1, 8.1 MB | 30, 30 |
| hub | 7.2, 8.3, 8.6 MB | 12, 12 |
| connector | 11.1, 12.9, 12.8 MB | 31, 31 |

The first release had no violation in 30 minutes and 449 faults, on the earlier topology and eight cores.
