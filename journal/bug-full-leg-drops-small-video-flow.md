# A full leg dropped the video of a shop below its share

An independent model tester found this regression of the fix for `ledger-3`. The case is `trace-3`.

## Symptom

Two shops' cameras fill a leg. A third shop's real-time video of 200 kbit/s lost 3.5% of its datagrams.

## Cause

While the leg's queue exceeded 7 ms, the gateway in front of it dropped packets of video or bulk whatever their sender's rate.

## Fix

While it sheds, the gateway measures each session's rate per class over 0.5 s. A full share is the limit, or the greatest
rate if that is less. Real-time packets are not dropped below 80% of it, and others below 25%. The flow now loses nothing.

## Cost

One hash lookup per packet during an overload. Bulk of any sender can still be dropped before its first limit, for about 40 ms.

## Tests

`trace-3` and `drops_spare_a_sender_below_its_share`.
