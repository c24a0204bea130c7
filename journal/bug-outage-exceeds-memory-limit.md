# An outage of many shops exceeds the memory limit (open)

Known from [isolation](isolation.md), and reproduced as `buffers-2`.

## Symptom

With `memory_limit_mb = 32` and 336 streams of 14 shops that fill during an outage, a connector held 38 MB after it had
reset 181 flows.

## Cause

Each stream first took 128 KiB into the process, and then filled its socket. The socket counted only from then on, when the
windows could no longer shrink.

## Fix of a part

Sessions in an outage publish what their streams can still take. If the sum exceeds the limit, their windows fall to 32 KiB
at once. A stream that fills after the outage is detected then holds 128 KiB instead of 224 KiB. With 168
streams, the connector holds 24 MB; `23df9d0` holds 46 MB (one run each).

## What remains

An idle stream's socket has offered a window of 64 KiB, and retracting it drops segments. So a hard limit needs the smallest
buffers reserved per connection, which would refuse all but about 5,000 connections by default, however idle. A smaller window in
the handshake would lower the bound without removing it, and was not tried.

## Tests

`outage_leaves_the_memory_to_the_sockets_that_can_still_fill`; the case is expected to fail.
