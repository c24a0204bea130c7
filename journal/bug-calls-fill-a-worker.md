# Video and bulk stall when calls nearly fill a worker

Known from [slow-connectors](slow-connectors.md), which a model wrote. The case is `overload-5`.

## Symptom

A connector with 4% of a core serves 8 shops. The longest stall of a stream is 0.7 s without calls, 5.5 s with 4 calls per
shop, and 12 s with 6, of which a third is lost. With 8% of a core it stayed under 2.5 s, with up to 24 calls per shop.

## Cause

1. The worker serves calls first, and what remains is less than the minimum rates of video and bulk. Their packets then
   wait for over 10 s in the socket, and their senders repeat them.
2. Under the quota, the budgets of video and bulk were scaled to 4% and those of calls were not. Each of the five urgent passes
   of an iteration took a whole period, so the worker had three iterations a second, and served one stream in each.
3. A wait counted after ten samples, which then took over 3 s. Meanwhile the senders had no limit.

## Fix

- While the wait lasts at the minimum rates, the limits halve every 0.5 s, down to about one packet a second.
- They recover by doubling, and the video limit as far above the minimum as it was below. Ended at the minimum, it let the
  cameras' backlog saturate the worker again every few seconds.
- Under a quota, each budget of video and bulk is at least a tenth of the CPU time of the urgent work since their last turn.
  After 3 ms of that work, none interrupts the iteration.
- Three samples count if they span 0.4 s.

| | 4 calls: stall (s); calls delivered | 6 calls |
| --- | --- | --- |
| before | 7.1; 95% | 8.5; 76% |
| after, two runs | 1.8 and 2.7; 94% | 1.7 and 1.8; 63 and 70% |

In the simulated `calls-fill-connector`, the stall falls from 8 to 9 s to 1.3 to 1.7 s. With one payment stream per shop on real
processes, payments stalled 1.1 s before and 0.8 s after.

## Cost

Where calls alone exceed the worker, they lose a further 6 to 13% of their datagrams to the share of video and bulk. After such
a saturation, limits end up to 9 s late.

## Open

At `cpu_speed` 0.025, where calls alone exceed the simulated connector, the packets that left before the first limit still stall
streams for up to 3.8 s (`overload-7`). Payments [time out](bug-simulated-payments-wait-behind-streams.md) there too.

## Failed attempts

These changed one cause at a time. Cells are the longest stall in seconds, from one run each. The simulated runs are `throttled-connector` with 13 shops, for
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

## Tests

`overload-5`, `scenarios/overload/calls-fill-connector.toml`, and the unit tests of `saturation_backoff.rs`, `onset_filter.rs` and
`moderator.rs`.
