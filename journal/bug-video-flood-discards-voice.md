# A flood of video on a slow shop discarded voice silently

Found by an independent model tester: `record-8`.

## Symptom

With 2% of a core and a flood of 30 Mbit/s, over 500 of 985 voice datagrams vanished without an error, and the call
stopped for 15.8 s.

## Cause

All real-time UDP arrived on one socket, which the worker read as urgent work.

## Fix

The kernel's rules keep video flows in a set, whose datagrams go to a second socket. The worker reads that with video
and bulk. A datagram is refused if its flow has moved to the other socket, and a later one was read there.

The video socket itself can still overflow without an error, and so can the voice socket in a flood of voice.

The first fix left video in the voice socket if the far end had opened its flow (`realtime-4`, by another such tester),
because the rules do not know the class of a reply. The worker now compares each flow's class with its socket once a
second, and corrects the sets with [a packet that a rule records](bug-mixed-dscp-splits-flow.md).

## Cost

Two more sockets per worker. Real-time video waits like other video while a worker is busy.

## Tests

Both cases. In one run of `record-8`, 239 of 985 voice datagrams were delivered and all others refused in time, with a longest gap of
0.9 s.
