# A draining gateway accepted a payment, and then reset it

Found by an independent model tester: `streams-10` and `connectors-13`.

## Symptom

A payment that began within one round trip of a connector's SIGTERM reached the server, and the till got a reset instead
of the response. A retry charges twice.

## Cause

Only local openings checked `is_draining`. A worker without streams starts its last 500 ms, in which it resets every
flow at each maintenance, but it still accepted the openings of shops that had not heard of the drain.

## Fix

`handle_opening` refuses every opening with `Shutdown` during a drain, at a shop too. The opener still holds the SYN. A
shop treats that refusal like one for a limit, and opens the flow on the service's next connector at once, without
waiting for its hub's report.

## Cost

A service's only connector refuses new connections from the start of its drain, where it used to accept them while
another stream was open.

## Tests

Both cases, and `draining_gateway_refuses_an_opening_that_is_in_flight` in `crates/node/tests/cluster`.
