# A device that only writes got no reset from a dead server

Found by an independent model tester: `recovery-2`. The fix of `streams-5` caused it.

## Symptom

A device with unread bytes beyond its receive buffer went on writing small records for up to 15 minutes after its server
had reset.

## Cause

Only a receiver that had filled its window was reset early.

## Fix

A write that comes after 10 s without progress also draws the reset.

## Cost

It used to take 2 s. A gateway sees only the host's acknowledgements, which a Linux receiver sends after reading about
64 KiB, so it cannot tell a slow reader from none. With 10 s, a receiver that keeps writing must read 7 to 13 kB/s to
get all bytes before a reset.

## Tests

The case, and `abort_waits_for_a_reader_that_is_not_blocked`.

`resets-1` expects the reset after 2 s, and is expected to fail. A receiver that reads 10 kB/s sends the same
acknowledgements for 6 s as one that reads nothing, so a timeout of 2 s would discard bytes that it is owed.

That was measured on a plain socket pair with Linux 7.3 and an MTU of 1,500. A receiver that wrote 100 bytes every 0.1 s
changed neither its acknowledged offset nor its window for up to 13.0 s while it read 10 kB/s, and for up to 6.5 s at
20 kB/s. It frees a coalesced buffer only when it has read all of it. So no timeout serves both receivers, and 10 s
already loses the bytes of the first.
