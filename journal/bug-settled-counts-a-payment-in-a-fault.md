# The lab counted a fault's own length as a payment's delay

An independent model tester found that `field/realtime-overload` with `--store etcd` delays payments by 1.0 to 1.1 s on
seeds 9101 and 9103, against a limit of 0.5 s.

## Cause

The gateways are not at fault. The scenario pauses the shop's connector from 10 to 11 s, and its check has the filter
`settled`, which omits a payment by its start. The slow payments started between 9.8 and 10 s, so the pause held their
requests or answers for its whole second. Checks with `window_s` show that no payment before 9.7 s or after 13 s gained over
127 ms.

## Failed attempt

Leaving the omitted time out of an earlier payment's delay made both seeds pass. It was reverted, because a payment that
hangs throughout the settling time then looks fast.

## Fix

With `settled`, only the pause of the shop's connector is subtracted, because no gateway can answer during it. The wait before it
and the whole recovery still count. The two seeds have 129 and 101 ms, and the limit is unchanged.

## Tests

`settled_subtracts_only_the_pause_of_its_connector_from_an_earlier_payment`, in which a payment that hangs throughout the settling
time still gains 2.3 s. `scenarios_pass_on_the_seeds_of_earlier_failures` runs both seeds.
