# The lab counts a fault's own length as a payment's delay

An independent model tester found that `field/realtime-overload` with `--store etcd` delays payments by 1.0 to 1.1 s on
seeds 9101 and 9103, against a limit of 0.5 s.

## Cause

The gateways are not at fault. The scenario pauses the only connector from 10 to 11 s, and its check has the filter
`settled`, which omits a payment by its start. The slow payments started between 9.8 and 10 s, so the pause held their
requests or answers for its whole second. Checks with `window_s` show that no payment before 9.7 s or after 13 s gained over
127 ms.

## Failed attempt

Leaving the omitted time out of an earlier payment's delay made both seeds pass. It was reverted, because a payment that
hangs throughout the settling time then looks fast. The check is unchanged, and fails on any seed with a payment in flight
at the start of the pause.
