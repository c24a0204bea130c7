# A device that only writes got no reset from a dead server

Found by an independent model tester: `recovery-2`. The fix of `streams-5` caused it.

## Symptom

A device with unread bytes beyond its receive buffer went on writing small records for up to 15 minutes after its server
had reset.

## Cause

Only a receiver that had filled its window was reset early.

## Fix

A write that comes after 20 s without progress also draws the reset.

## Cost

It used to take 2 s. A gateway sees only the host's acknowledgements, which a Linux receiver sends after reading about
64 KiB, so it cannot tell a slow reader from none. With 20 s, a receiver that keeps writing must read about 7 kB/s to
get all bytes before a reset.

## Tests

The case, and `abort_waits_for_a_reader_that_is_not_blocked`.

`resets-1` expects the reset after 2 s, and is expected to fail. A receiver that reads 10 kB/s sends the same
acknowledgements for 6 s as one that reads nothing, so a timeout of 2 s would discard bytes that it is owed.

That was measured on a plain socket pair with Linux 7.3 and an MTU of 1,500. A receiver that wrote 100 bytes every 0.1 s
changed neither its acknowledged offset nor its window for up to 13.0 s while it read 10 kB/s, and for up to 6.5 s at
20 kB/s. It frees a coalesced buffer only when it has read all of it. So no timeout serves both receivers.

## From 10 s to 20 s

The first timeout was 10 s, with which a reader of 8 kB/s got 135,791 of 200,000 bytes (`resets-4`). Lost bytes are worse than
a late reset, so it is now 20 s. A reader of 1 kB/s still loses bytes (`resets-3`, expected to fail).

No other rule can end that:

- Until its window reopens, a slow reader's host sends exactly the segments of one that reads nothing. Any rule thus resets
  both at the same time, and a reader can be slow enough for each finite time.
- Without a timeout, the device that only writes keeps its dead connection, which is `recovery-2`.
- The remaining bytes cannot precede the reset: a host discards what exceeds its window, and takes nothing after a reset.
- A timeout that adapts to the reader's earlier stalls does not help in the first stall, which is as long as the others.
- A FIN before the reset does not tell the two apart. A server that crashes with nothing unread sends one too.
