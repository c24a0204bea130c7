# A flow that a push denied went on as the reverse flow

Found by an independent model tester: `access-1`.

## Symptom

After every gateway had acknowledged a deny rule, 99 of 100 denied datagrams arrived, routed and real-time alike.

## Cause

A denied reply was authorized again as the first packet of a new flow, which inverted the tracked opener. A real-time
flow left no record when it was reset. A reply that matched a class rule inverted the opener too.

## Fix

A tracked flow never changes its opener, and a denial of that flow applies to both directions. Only a SYN or an echo
request starts anew. Proxied datagram flows have tracked flows too, which outlive them. A class that comes from a reply
is stored apart from the opener.

A denied flow stays tracked while its opener sends. The other end's packets do not refresh it, or a device that may open
flows could be locked out for ever by its own retries.

## Failed and rejected attempts

Letting a gateway adopt the opener that the far gateway claims was rejected: a gateway with an older policy could then
revive a denied flow.

## Cost

After such a push, the other end cannot open a flow with the same addresses and ports until the opener has been silent
for 5 minutes. A gateway that has restarted takes the first sender that it sees for the opener. A later push that denies
that direction then ends the flow, although the other gateway would allow it.

## Tests

The case; `routed_flow_ends_only_if_a_push_denies_its_opener`, which also shows that an allowed flow survives;
`denied_call_stays_denied_while_its_opener_sends`.
