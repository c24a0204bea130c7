# A shop that ran only every 0.6 s sent no video

Found by an independent model tester: `record-21`.

## Symptom

Under a quota of 6 ms per 600 ms, video stalled for all 40 s, and bulk for 3 to 15 s.

## Cause

The shop sent about 25 kB per period and path, but sized its packets by the path's estimate: up to 64 kB. One packet thus
took several periods. Bulk gets a turn 0.5 s after its last one, which had passed whenever a packet ended.

## Fix

That rule applies only once per turn of video. A packet takes at most 0.25 s at the rate that the backlog has really had.
In two runs of the case, video had 1.8 and 3.6 s, and bulk 1.2 and 1.8 s.

## Open

The 3.6 s, on two cores of a busy host, exceed the limit, so the case stays marked as open. That stall was not traced.

## Tests

The case, which needs an idle machine, and `video_has_every_second_turn_if_each_packet_outlasts_the_debt_of_bulk`.
