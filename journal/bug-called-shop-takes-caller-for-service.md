# A called shop took the calling shop for a service

Found by an independent model tester: `console-16`.

## Symptom

With a service such as 10.0.0.0/8 that covers the shops, and a class rule with `opened_by` or `groups`, the called shop
sent its replies as bulk. They arrived 600 ms old after a pause, although `explain` said voice.

## Cause

The shop tried the service first, and read the opening's `opener_group` only if the service denied the flow. Its tracked
flow did not keep the group either.

## Fix

An opening with a group comes from a shop, so that reading goes first. The tracked flow keeps the group for replies, for
new policies and across a handover.

A routed flow has no opening, and had the same fault. If the called shop could give it another class, the connector now
sends the group in a `RoutedOpening` message.

## Cost

A session sends at most 100 such messages a second, after a burst of 64. A reply that leaves before its flow's message
has arrived still has the called shop's own class, as does every routed reply of a shop of an earlier release.

## Tests

`console-16`, `called_shop_gives_a_call_the_class_of_the_calling_shop` and
`routed_reply_to_another_shop_has_the_class_of_its_flow`.

`review-6`, by another independent model tester, covers routed replies.

## After the called shop's restart

A third tester found that the connector sent a flow's message only once (`endpoints-1`), so a restarted shop gave its replies
the wrong class for good. The tracked flow now records which process of the shop has been sent the message, and the opener's
next packet repeats it to a new one. `restarted_shop_learns_the_class_of_a_routed_flow_from_another_shop` tests that.

## Open

`endpoints-2` is expected to fail: of 200 flows in 0.4 s, about 90 get no message. A higher limit would let a port scan delay
voice. The group in each packet's header would end both this and the race with the message, but it would enlarge each packet
of such a flow, and the queues keep only bytes. Holding a flow's packets until its message is confirmed would cost a round trip, and
needs another queue. Neither was built.
