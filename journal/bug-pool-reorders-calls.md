# A route change or a drain reordered a call

Found by an independent model tester: `connectors-3` (toward the shop) and `connectors-19` (from it).

## Symptom

With connectors 5 to 30 ms apart, a call's datagrams arrived out of order when the router's route changed, or when the
call's connector drained.

## Cause

A datagram toward the shop got its sequence number at the owner, which compared passed datagrams only with those of the
same sender. From the shop, a call moved at once, and two connectors wrote to the server independently.

## Fix

| where | rule |
| --- | --- |
| the owner | A datagram that comes another way than the previous one must have entered the pool after the owner took that one. Its arrival time is a lower bound, so the test is safe. |
| the shop, receiving | The same rule holds between two flows with the same addresses. It compared two lower bounds before, whose errors differ. |
| the shop, sending | After a flow's reset, another connector gets its datagrams only once the previous connector's last one is 150 ms old. |

Each other datagram expires, and its sender is told. Holding them for the new connector would save few: they would leave
with nearly all of their 150 ms used up.

## Cost

A call that leaves a working connector has up to 150 ms of its datagrams refused.

## Tests

The two cases, `edge::datagram::order::tests` and `edge::moved_flows::tests`.
