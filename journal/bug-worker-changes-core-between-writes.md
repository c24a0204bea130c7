# A worker's move to another core could delay or swap datagrams

Known from [write-deadline](write-deadline.md) and [link-emulator](link-emulator.md), which a model wrote.

## Symptom

On saturated hosts, a few datagrams were late, and once two were swapped. Neither was traced, and neither was reproduced
for this fix: that needs real-time threads or a hypervisor that holds a core.

## Cause

By reading: the timer that cancels a late write stays on the core where it was armed. Loopback and veth queue a packet
on the sending core, so one from another core can overtake it.

## Fix

The timer is armed again on the new core. After a move, the worker holds its datagrams until `/proc/net/softnet_stat`
shows the previous core's queue empty.

What remains is a move in the instructions between the check and the system call, and a network card with a transmit
queue per core. Waiting for `SIOCOUTQ` to reach 0 would cover the card, but would double the delay of every call behind
a shaper at each move.

## Cost

One read of that file and one `timer_settime` per move, and at least 1 ms of delay if the previous core has a queue.

## Tests

`timer_follows_the_thread_to_another_core`; `write_from_another_core_waits_for_the_backlog_of_the_previous_one`.
