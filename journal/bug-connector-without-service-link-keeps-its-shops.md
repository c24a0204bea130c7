# A connector without a link to the servers keeps its shops

Found by an independent model tester: `journey-11`. **This bug is open.**

## Symptom

One connector of a pool loses the carrier of its interface toward the servers. Every new connection of its shops fails, although
the other connector works. Its status shows no problem, and it still publishes the best metric.

## Cause

A shop chooses a connector by the hubs' reports, which cover only the legs. It passes a connector's "no host" or "no route" on to
the client, and tries no other connector.

## Rejected

No fix was built. The small one is to retry such an open on the next connector, as after `LimitReached`. But the shop cannot tell
a connector's failed link from one absent server. Every connection to an absent server would then wait for a second neighbour
timeout, and would send the shop's other new flows of its class to the second connector for 5 s. Calls and routed packets
would stay where they are.

A connector has to find out for each service whether its route has a carrier, report that through the hubs, and raise its
published metrics. That needs a new field in the reports, and a rule for a service of which only some prefixes are unreachable.

## Tests

The case, which is marked as open.
