# A longer route on a leg stopped its video for good

An independent model tester found this regression of the fix for `ledger-3`. The case is `trace-10`.

## Symptom

The RTT of a leg with spare capacity rose from 2 to 30 ms. Both limits stayed at their minimum, no frame of the real-time
video arrived, and video over TCP stalled.

## Cause

1. A delay counts as baseline after 1 s at the minimum rates. At those rates some intervals have no packet. Their delay
   was taken as 0, which restarted that second and erased the baseline.
2. The baseline followed the least filtered delay. Each peak of the noise estimate lowered it for good, and the
   difference then passed for a queue. With only the first cause fixed, 76% of the video arrived.
3. Drops spare half of an interval's mean bytes. At the minimum rate that is less than one packet, so all were dropped.

## Fix

An interval without a packet has the latest reported delay. The baseline falls only if the unfiltered delay does. The
first packet of an interval is never dropped. Video now has under half of its rate for 3 s, and then all of it.

## Tests

`trace-10` and `lasting_delay_is_accepted_although_intervals_at_the_minimum_rate_have_no_packet`.
