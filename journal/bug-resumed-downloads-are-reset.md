# Downloads that resumed after an outage were reset for memory

Seen once by an independent model tester, and reproduced as `buffers-3`.

## Symptom

A shop with `memory_limit_mb = 32` reset 9 of 12 downloads whose reader paused when outages of 12 s had ended. With outages of
3 s, or with pauses alone, it reset none.

## Cause

The connector had taken up to 7.5 MiB per stream during the outage. The shop's window limit had expired after 10 s, and each
stream still had the window of its last delivery. The shop announced a limit only after its memory had filled.

## Fix

A stream without a delivery for 8 s has the first window again. The receiver estimates the sender's windows from its own
deliveries, and limits an owner as soon as four times those would exceed its share. The message is the existing one, so an
earlier release obeys it.

## Cost

With the default limit, an owner with over about 40 fast streams gets windows under 8 MiB.

## Tests

The case, and `fast_streams_that_pause_together_fit_the_receivers_memory`.
