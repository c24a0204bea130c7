# A connector's restart turned calls into routed bulk

Found by an independent model tester: `datagrams-20`.

## Symptom

2 to 7 of 10 calls that were real-time by DSCP stayed routed after the restart, and were delivered up to 609 ms old.

## Cause

Both gateways forgot the call with its proxied flow. If the server's unmarked datagram came first and matched a later
rule, the phone's datagrams were its replies.

## Fix

The shop's [tracked flow](bug-denied-flow-continues-in-reverse.md) outlives the proxied one, and the connector adopts
the class of a real-time opening. If both gateways have restarted, a reply that matches an earlier real-time rule with
`dscp` promotes the flow. Ports alone override no rule, because a client's port can lie in a range by chance.

## Cost

Real-time flows count against the 16,384 tracked flows of a shop.

## Tests

The case, whose verdict rests on a race; `marked_reply_makes_a_flow_real_time_before_a_later_rule`;
`restarted_shop_learns_the_class_of_a_call_from_its_connector`.
