# A masqueraded call that was older than the gateway stayed dead

Found by an independent model tester: `field-51`.

## Symptom

The shop's host masqueraded its LAN, and a call began before the gateway's first start. In some runs it never got an
answer.

## Cause

The call's conntrack entry translated its source to the uplink's address, and its datagrams kept the entry alive. The
kernel applies that translation in the input hook too, so the gateway saw a foreign source. The kernel ends a masquerade
when a packet leaves through another interface, which heals routed flows. With a static `snat` rule, which nothing ends,
the call stayed dead in the one run that was made.

## Fix

Whenever the intercepted prefixes grow, the gateway deletes the entries that translate the source of a flow toward a
new one. That covers a push that adds a service too. Entries toward other destinations stay.

## Cost

One dump of the conntrack table per change of the prefixes, on the main thread.

## Tests

The case, which now has a flow with a static translation, and compares the answers with the datagrams sent
instead of a fixed number.
