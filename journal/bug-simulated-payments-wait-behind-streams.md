# Simulated payments waited behind video and bulk

Found while [calls that fill a worker](bug-calls-fill-a-worker.md) were fixed: afterwards, more simulated payments timed out than before.

## Cause

The simulator served all streams from one queue, and at `cpu_speed` 0.03 a turn has time for two. Once video and bulk kept
moving, payments waited behind them. A real worker gives payments and new streams a queue and a budget of their own.

## Fix

The simulator does that too, whenever the streams do not fit into one turn. The gateways are unchanged.

The table has the failed payments of the worst shop on seeds 153, 1 and 2. The scenario is `calls-fill-connector` with four tills per
shop, for 40 s.

| build | `cpu_speed` 0.03 | 0.025 |
| --- | --- | --- |
| `23df9d0`, whose streams stall for 10 to 40 s | 0, 0, 0 | 24, 18, 26 |
| before | 3, 11, 3 | 49, 10, 55 |
| after | 0, 0, 0 | 75, 51, 63 |

## Open

At 0.025 the calls alone exceed the connector, and payments stall for up to 9 s. That is worse than with one queue, and the cause is
not traced. One suspect is the model: a simulated turn reads all of the applications' datagrams, and a real one for at most 1 ms. On real
processes whose calls exceeded the worker, payments had stalled for 0.8 s.

## Tests

`overload-8`, which is marked as open. Its control has the speed 0.03.
