# A connector without a link to the servers keeps its shops

Found by an independent model tester: `journey-11`. **It is fixed for proxied TCP, and open for other traffic.**

## Symptom

One connector of a pool loses the carrier of its interface toward the servers. Every new connection of its shops fails, although
the other connector works. Its status shows no problem, and it still publishes the best metric.

## Cause

A shop chooses a connector by the hubs' reports, which cover only the legs. It passed a connector's "no host" or "no route" on to
the client, and tried no other connector.

## Fix

The connector tells its own fault from an absent server (`route_failover.rs`). The fault is its own if `connect` fails at once as
unreachable for a server that the worker has reached before, or fails later while the kernel marks the route as `linkdown`. If the opening says that the shop has another working
connector, it then refuses the flow with `Shutdown`. The shop opens it on the next connector, and prefers that one for 5 s. No
message changes. While a route is known to have no carrier, the connector queries the route before each `connect`, and refuses at
once.

A connector refuses one connection only once in 10 s. If both connectors refuse, the shop's third open therefore gets the real
error, and not the reset that three refusals cause.

At first every missing route counted. A tester then showed that one device's connections to an address that no connector routes
moved all new flows of their class to a faulty second connector (`closing-1`), or disabled the retry (`closing-2`). Those cases
pass now. By reading, a server whose route is removed from all connectors still has that effect until they restart, and a
connector that starts without a route is not skipped.

## Rejected

A retry of every "no host" at the shop. Every connection to an absent server would wait for a second neighbour timeout, and would
send the shop's other new flows of its class to the second connector for 5 s.

## Cost

- Each worker's first connection after the loss of the carrier waits for the neighbour timeout. The case took 4.1 s.
- If both connectors lack a carrier, the client's error takes up to three neighbour timeouts.
- A client that reuses its source port within 10 s of a refusal can get the error, although the next connector works.
- The flow log shows a refused attempt with the reason `shutdown`.

## Open

- Calls, other UDP and routed packets stay with the connector, and it keeps its metrics (`journey-14`). They have no `connect`
  that fails. A connector has to report each service's state through the hubs, which needs a new field, and a rule for a service
  of which only some prefixes are unreachable. No fix was built for this part.
- From reading the code: a shop tries only its first two working connectors. A fault that leaves the route and its carrier intact,
  or that sends the SYN to a default route, still looks like an absent server.

## Tests

`journey-11` loses a carrier. `journey-13` loses a route, and checks the error when both connectors have the fault. Unit tests
cover the lifetime and the limit of the refusals. `journey-14` is marked as open.
