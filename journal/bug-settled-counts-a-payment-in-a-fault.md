# The lab counted a fault's own length as a payment's delay

An independent model tester found that `field/realtime-overload` with `--store etcd` delays payments by 1.0 to 1.1 s on
seeds 9101 and 9103, against a limit of 0.5 s.

## Cause

The checker was wrong, and not the gateways. The scenario pauses the only connector from 10 to 11 s, and its check has the
filter `settled`. That filter omitted a payment by its start. The three slow payments started between 9.8 and 10 s, so the
pause held their requests or answers. No payment before 9.7 s or after 13 s gained over 127 ms.

## Fix

The time that `settled` omits no longer counts in the delay of an earlier payment. Its wait before the fault, and after the
settling time, still counts. The two seeds have 127 and 101 ms.

## Tests

`settled_omits_the_wait_of_an_earlier_payment_during_a_fault`.
