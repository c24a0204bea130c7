# Video and bulk stall when calls nearly fill a worker (open)

Known from [slow-connectors](slow-connectors.md), which a model wrote. The case is `overload-5`.

## Symptom

A connector with 4% of a core serves 8 shops. The longest stall of a stream is 0.7 s without calls, 5.5 s with 4 calls per
shop, and 12 s with 6, of which a third is lost. With 8% of a core it stayed under 2.5 s, with up to 24 calls per shop.

## Cause

The worker serves calls first, and what remains is less than the minimum rates of video and bulk. Their packets then
wait for over 10 s in the socket, and their senders repeat them.

## Failed attempts

Cells are the longest stall in seconds, from one run each. The simulated runs are `throttled-connector` with 13 shops, for
40 s, without its pauses.

| change | 4 calls | 6 calls | simulated, `cpu_speed` 0.03 | 0.025 |
| --- | --- | --- | --- | --- |
| none | 5.6 | 12.3 | 15.8 | 36 |
| in saturation, 1/8 of the minimum video rate and 1/4 of that of bulk | 8.7 | 10.5 | 4.6 | 25 |
| the connector drops video and bulk that have waited 0.4 s | | | 17.6 | 40 |
| both | | | 14.5 | 40 |
| the budgets of video and bulk grow with the wait for the quota, up to 4 times | 6.4 | 11.2 | | |
| up to 20 times, and in every iteration | 6.2 | 7.7 | | |
| up to 67 times, and in every iteration | 4.5 | 4.2 | | |

None reached 3 s. The last takes its time from the calls: with 4 per shop, 94% of their datagrams arrived instead of 96 to 99%.
The simulated runs also fail payments, 1 at 0.03 and 38 at 0.025, where `23df9d0` fails 24. The lower minimum rates
ended those failures.

Not tried: the lower minimum rates together with the larger budgets, and a share of CPU time that is measured per priority.
