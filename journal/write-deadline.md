# The pause between a datagram's age check and its write

All figures are from one machine with 32 virtual cores and Linux 7.3, booted with `preempt=none`.

## Problem

On overloaded hosts, 1 to 13 datagrams per run arrived after 154 to 270 ms ([fleet](fleet.md), [emulator](link-emulator.md)).
The histories do not say where they waited. Reading the code gave two intervals in which a lost core adds to the age unchecked:

1. In the receiving gateway, from the reading of the clock to `sendmsg`. The UDP header and its checksum were built in between.
2. In the lab's sender, from the datagram's timestamp to its `send`. The history entry and the payload were built in between.
   That is the lab's error, for the age counts from the sender's call.

## Reproduction

A loop reads the clock, sends to a loopback socket if a deadline of 1 ms has not passed, and compares the kernel's receive
timestamp. A datagram is late if that is over 2 ms past the deadline. Runs alternate.

| disturbance | check, then `send` | with the timer |
| --- | --- | --- |
| a real-time thread takes the core for 4 ms of every 5; 30 s, about 620,000 datagrams | 21, 14, 17 late | 0, 0, 0 |
| a normal thread shares the core; 6 s, about 450,000 datagrams | 2, 1, 2 | 0, 0, 0 |
| 940 times `SIGSTOP` for 5 ms | 0, 0, 0 | 0, 0, 0 |

The first guess was that `SIGSTOP` would show it. It did not, and neither did 1,200 pauses of a real connector that delivered 1.1
million datagrams. A busy thread probably meets the signal at the end of a system call, before the interrupt reaches its core.

## Options

| option | finding |
| --- | --- |
| Check the clock after the header is built | It shortens the interval. The first row above has the shortest possible one. |
| A margin that grows with recent stalls | Not built. After one stall it would drop many good LTE datagrams, and it guarantees nothing. |
| `SO_TXTIME` | The `etf` qdisc drops late packets, but must be configured on the operator's interface. |
| A BPF program at the interface's egress that reads the deadline from the packet | Not built. It would also cover preemption inside the call. It needs `CAP_BPF`, which a user namespace lacks, and a filter on every interface. |
| A restartable sequence that ends with the `syscall` instruction | Not built. It needs assembly for each architecture, and misses a pause of the virtual machine. |
| **A per-thread timer whose signal invalidates the prepared message** | Chosen. |

The kernel delivers a pending signal before a thread returns to user space, whatever had stopped it. The handler sets an `iov_len`
that `sendmsg` rejects, and the sender then reads the clock again. A timer that is pending for an earlier deadline is kept, so a
call on fiber costs one `timer_settime` and one signal in about 130 ms. It needs no privilege.

The lab's senders use the same function with a deadline of 2 ms, and take a new timestamp when it fails. The gateways' limit
is 147 ms at the write, so that stays within the 150. The checker is unchanged.

## What remains

The write now always starts in time. A kernel with full preemption, or a hypervisor, can still hold the thread for milliseconds
during the few microseconds inside the call. The signal is also late if the thread has changed cores, and the hypervisor holds
the core with the timer. The runs on several machines, whose hosts took up to 40% of the time, were not repeated, so it is not
known which of the three causes their late datagrams had.
