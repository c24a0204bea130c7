# Cells on the lab's machines, and a report of where the time went

## Problem

The last run of 4,200 shops gave each role its own machines, so every byte crossed their network twice. That network adds 13 to 32 ms at
1 Gbit/s a machine, and the run was void. The same machines gave valid runs when each ran a hub, a connector and 70 shops alone. Its tables
came from a patched `lab merge`, a sampling script and truncated logs.

## Placement

| option | verdict |
| --- | --- |
| Independent labs, one on each machine | No: they share no store, and no shop could fail over to another machine's hub |
| The lab chooses keys so that the hash puts 70 shops on each machine | No: the gateways would get an evenness that a real fleet lacks. The fullest of 60 cells has about 90 shops, by arithmetic |
| **The lab calls the shops' own `find_cell`** | Chosen. A shop runs beside its preferred hub, and a connector beside most of its shops |
| Keep the placement by roles as an option | Deleted. Only `run-fleet` and one test used it, and a failed hub still sends every stage across machines |

- A machine keeps nice values, because real-time threads delayed the process that carries a virtual machine's network ([fleet.md](fleet.md)).
  It now reserves cores for its hub and connectors, as a single machine does. The valid runs of single cells had real-time priority, so
  this combination is **not measured on real machines**. Try real-time priority first if the harness is late there.
- Packets on a leg waited 0.04 ms for each data-centre machine, to bound the datagrams. With 60 cells that is 2.4 ms for every ping between
  cells, and those alone could make a run void. A thread now spaces its datagrams by 0.08 ms, so they wait only when many machines have traffic.

## Which machines were on time

| criterion | verdict |
| --- | --- |
| The verdict's 2 ms of lateness, per machine | No: a machine is charged for late packets from others, and the emulator's threads do not see a gateway's withheld core |
| Paused for at most 1% of the time | No: a valid run on one busy machine, with voice at 12.7 ms, had 2.1%, in pauses of at most 14 ms |
| **The control stream, and each thread's pauses, add at most 8 ms at p99** | Chosen: 2 ms at each of four hops. Both are measured outside the gateways |

The pause probes run at a hub's priority. A gateway that saturates its core can therefore delay a probe, by one time slice.

## Hub changes

Hubs' logs lose events with a killed hub, and exist in no simulation. A shop now emits an event, which reaches its flow log or the simulator's
records. It counts only a change to another hub, whereas the log's `active hub changed` also has a new attachment to the same one.

## On the loopback interface

`scripts/run-fleet` ran `fleet-wide` with 36 shops and its faults within 30 s, as six lab processes with **6 hubs**, 6 connectors and one etcd cluster. All shared six
cores of a busy machine, in a debug build, so this tests only the function. The invariants held, with no reset or failed payment. The run was void, and the report said
why: the cores were 3 to 5% idle, and no shop's machines were on time. It counted 25 hub changes against 31 forced ones, which include 8 returns to the restarted hub. **No run with
cells has used real machines yet.**
