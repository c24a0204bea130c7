# An upgrade lost the events that were queued at the export

Found by independent model testers: `streams-15`, `upgrade-10`.

## Symptom

A busy connector was upgraded while payment connections ended. About every second upgrade left connections open for
good: the server never got the client's reset, and the socket stayed in `CLOSE-WAIT` through all later upgrades.

## Cause

The exported state has no events. A time slice for urgent traffic ends with `serve_sockets` and `advance_urgent`, which
can queue `FlowClosed` or `DatagramUndelivered`, and the next step of the loop can be the export. The flow was then
gone, but its socket was exported.

## Fix

The worker handles all queued events directly before it exports, whatever has queued them. Draining them after each
time slice instead would have missed the events of earlier commands in the same batch. There is no cost.

## Tests

`worker::tests::queued_events_are_handled_before_the_state_is_exported`, and the two scripts.
