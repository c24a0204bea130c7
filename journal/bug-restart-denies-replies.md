# A restart or a drain denies the replies of a flow that only one side may open

Found by an independent model tester: `endpoints-3`. This bug is open, and `23df9d0` has it too.

## Symptom

A device streamed replies to a server's one request. After a connector's drain or either gateway's restart, none arrived until
the server sent again. A restarted shop also discarded a server's routed replies without an error.

## Cause

Only a gateway's own table says who opened a flow. Nothing sends its entries to a new process or to the next connector.

## Partial fix

A shop now answers a routed packet that it denies with host-unreachable, unless it is TCP, so the loss is no longer silent.

The first attempt sent "administratively prohibited", also for TCP. Another model tester found that this failed 55 of 400
`connect()` calls after a push that added a connector, because the connector has a version before the shop (`retest-5`).

## Why the rest is open

A connector cannot take a shop's word that the service has opened a flow: a stolen shop could then reach any port. After the
restart of the only connector, no trusted gateway knows the flow. For the other faults, the surviving connector would have
to send its table to the shop or to the pool, which needs new messages and their limits. That was not tried.

## Tests

The case, which is expected to fail, and `restarted_shop_refuses_the_reply_of_a_flow_that_it_has_forgotten`.
