# A link rule's `prefer` did not choose a slower link

Found by an independent model tester: `core-5`.

## Symptom

With `prefer = ["lte", "fiber"]`, payments stayed on fiber of 20 ms beside LTE of 60 ms, although `explain` named LTE.

## Cause

One level of preference was worth 50 ms of RTT, of which a move needs 8 ms and 10%.

## Fix

The cost of a less preferred path also includes its lead in base RTT over the more preferred ones. So only queues and loss
outweigh the order. Paths of one level keep their order by RTT, and a call still avoids a path that is too slow for it.
Streams of video and bulk give a less preferred path only their backlog, as they do a slower one.

## Cost

None without `prefer`.

## Tests

The case; `preferred_path_is_chosen_at_any_rtt_until_it_has_a_long_queue` and
`small_transfer_avoids_a_faster_path_that_is_less_preferred`.
