# A call between shops was routed as bulk on its second hop

Found by an independent model tester: `datagrams-17`.

## Symptom

With a rule that has `opened_by`, `shop_prefixes` or `groups`, datagrams from one shop to another arrived 585 ms old
after a pause, although `explain` called them real-time.

## Cause

The connector and the second shop classified that hop as a flow that a service opens to the second shop.

## Fix

Both hops take the class that the flow has in the opener's shop. The second shop has no inventory, so the opening
carries a hash of the opener's group, and the shop evaluates its own policy version with it.

## Cost

The `Open` message has a new last field. A rule that matched only the second hop, as with `opened_by = "service"`, no
longer applies to flows between shops. A routed flow has no opening, so its replies leave the second shop in the class
for that shop's own group.

## Tests

The case, and `both_hops_between_shops_have_the_class_of_the_opener`.
