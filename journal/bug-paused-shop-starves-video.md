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

## The remaining stalls

Video still had 3.1 and 3.6 s in some runs. A log of each chunk showed that the shop has two to four turns per period, and that the
packet of the last turn usually spans the pause. Each such packet, of either class, delays the video behind it by a period.

For 2 s after a pause of 250 ms or more, a packet is therefore no longer than the burst in which it leaves. That costs CPU time
per byte on such a host. In three runs, video had 1.5 to 1.8 s, and the worst stream 1.8 to 2.4 s.

## Tests

The case, which needs an idle machine, `packet_leaves_in_one_burst_after_a_long_pause` and
`video_has_every_second_turn_if_each_packet_outlasts_the_debt_of_bulk`.
