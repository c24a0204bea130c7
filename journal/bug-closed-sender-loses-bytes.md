# A sender that had closed lost its bytes in a long outage

Found by an independent model tester: `streams-7`, and after the first fix `reopen-2` and `reopen-5`.

## Symptom

A client wrote 400 kB or more and closed. After an outage of over 5.5 minutes, the server got about 200 kB and a reset.

## Cause

The gateway stopped reading after 128 KiB. The rest stayed in the client's closed socket, which Linux discards when its
zero-window probes reach the longest interval. A receiver that read nothing for that long had the same effect.

## Fix

The gateway cannot see the `close()`, so every blocked stream takes a further step of bytes, which reopens the window and
restarts the sender's timer: each second in an outage while memory is ample, and otherwise every 100 s. These bytes stay
at the sending gateway until the stream's window has room, so they cannot overrun a smaller peer.

Reading 10 MiB at once was rejected: every hub failover and every stalled reader would fill the memory.

Two mistakes of the first fix: a fast stream's window could take all 10 MiB, which left no room for a step (`reopen-5`), so
windows now end at 8 MiB. And a new process sent the withheld bytes at once (`reopen-2`), so the handover now marks them.

## Cost

The smaller window lowers one stream's highest rate on a satellite by a fifth, by calculation. An outage can take a quarter of the memory limit sooner than before, and stalled readers grow by 1.3 kB/s each until
their owner has a quarter of the limit left.

No finite buffer covers a receiver that never reads: after 10 MiB, which takes 15 minutes to two hours, or when memory is short,
the sender's host still gives up, as it does through a router. The receiver then gets a reset.

## Tests

The case, now with 400 kB to 10 MB in both directions, `reopen-2`, and the flow table's tests that call
`write_without_deliveries`. `reopen-5` takes seven minutes, so one of those replaces it.
