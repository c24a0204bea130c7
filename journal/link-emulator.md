# The link emulator of the namespace lab

## Problem

Scenarios need order-preserving jitter, capacity traces, rate walks, NATs that rebind, silent MTUs,
one queue shared by thousands of uplinks, and a record of every queue. The simulator must have the
same links, and a run must be able to span machines between which only host addresses are routed.

## Options

| option | verdict |
| --- | --- |
| netem and tbf on veth pairs | Rejected without building it. It has no traces or rebinding NAT, would be a second link model beside the simulator's, and cannot share a queue between machines. |
| A user-space emulator on packet sockets | Chosen. All veth pairs end in one namespace. A fanout program gives each thread the packets of its shops, and GSO batches pass in both directions. |

The model is given the kernel's receive timestamp and returns an arrival time. A late read then changes
no queue, and the only error is a late delivery, which is measured. Calibration is in docs/internals/lab.md.

## Scheduling

With the normal scheduler on a busy machine, gateways waited for a core a quarter of the time while other
cores were idle, which added 100 ms to voice. Real-time priority fixed that, and `reference-shop` then had
0.19 ms of lateness at p99. Hubs and connectors rank above shops, or they queue behind a thousand of them.
On several machines the same choice was wrong: see [fleet.md](fleet.md).

## Wake-ups are the cost

On the nested virtual machines used here, a profile of 120 shops with calls had no hot function of ours. It
had 14% in `finish_task_switch` and 4% in waking the reader of a socket: programming a timer and
interrupting another core both leave the guest. So the lab avoids wake-ups where no measurement needs them.

- A busy generator runs every 0.3 ms and is not woken by its sockets. Datagram delays still end at the
  kernel's receive timestamp.
- An emulator thread with a packet due within 0.12 ms does not watch its socket. In large runs it works every
  0.3 ms, which raised its median lateness from 0.10 to 0.24 ms.

## Set-up

The first run of 1,050 shops took 54 s to set up. The guess was the routing lock, for 3,150 veth pairs. The
profile showed 44% of all cycles in one spin lock under `proc_sys_compare` instead. Every network namespace
has its own entry named `ipv4` in `/proc/sys/net`, all in one hash chain, and each comparison takes a global
lock. Sixteen threads walked that chain at once. The lookups are now serial, and half as many.
Set-up of 1,050 shops then took 23 to 28 s on a machine that was also compiling, and 5 to 10 s for 4,200 shops
on 88 machines.

## 1,050 shops did not fit this machine

[lab-cost.md](lab-cost.md) has what changed since.

`failover-storm` on 32 virtual cores, in cores. Each column is one run beside other work.

| part | real-time priority | nice values |
| --- | --- | --- |
| shops | 5.6, starved | 13.8 |
| generators | 8.3 | 3.0, starved |
| connectors | 6.4 | 1.4, starved |
| emulator | 4.7, of 8 reserved | 2.5, starved |
| hubs | 2.1 | 1.2, starved |
| lateness at p99 | 12 ms | 3,801 ms |

The parts that were not starved add up to 35 cores. A generator's time is the kernel's: each of 150,000 writes
per second crosses a veth pair, the shop's nftables rules and a wake-up.

Sharing the emulator's cores with the others, and running the generators every 0.7 ms, raised the payload from
248 to 314 Mbit/s of about 580 and put the emulator at 0.6 ms at p99. The run stayed void, at 6.8 ms, because
the generators were 1.1 ms late at p90 and 40 ms at p99. The guess was the opening of 15,750 connections at
once. Staggering it over 3 s changed nothing, and was dropped. The tail matches the 50 ms per second that
the kernel gives to normal threads on a core that real-time threads saturate; that was not confirmed.

In these saturated runs, 2 to 13 datagrams were delivered after 160 to 270 ms, and once two were swapped. A shop
waited up to a second for a core, which can fall between its age check and its write. The swap was not traced;
a sender that changes cores can overtake its own packet in the kernel's per-core queues.
