# A shop stayed on a hub that was too slow for calls

Found by an independent model tester: `trace-1` and `trace-2`.

## Symptom

Every datagram of a call was refused, although a running hub had a fast route. In `trace-1` the fiber lost its route to the
active hub, and the shop followed it to a standby with a leg of 320 ms, instead of using LTE. In `trace-2` the two preferred
hubs were 55 ms from the connector, behind LTE of 100 ms, and the shop dialled no other.

## Cause

The comparison of one uplink, and the rule that a hub must have all uplinks, ignored the leg and a hub's stalls. A third hub
was dialled only for a leg of over 65 ms, and a fourth never.

## Fix

One predicate serves both decisions, so they cannot alternate: a route that stalls or is too slow for calls is given up if
the other hub has a clearly better one on an uplink with the same classes and cost. A leg needs a replacement if one could save
the gain that a move requires. While that holds for the active hub, the shop dials all others, with the rounds of the search for
a connector.

## Cost

Where all hubs are far from the connector, a shop dials each of them every 10 min. A slow route from the shop to hubs with short
legs starts no search, or every satellite shop would run one.

## Tests

Both cases, `fiber_is_given_up_for_a_hub_that_carries_calls_if_lte_may_replace_it` and
`all_hubs_are_dialled_with_a_backoff_while_the_active_one_has_a_slow_leg`.
