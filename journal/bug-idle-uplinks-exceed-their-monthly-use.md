# Idle uplinks used more than their promised data

Found by an independent model tester: `trace-6`. Two of its three rows are open.

| only uplink | promise (GB a month) | before | now |
| --- | --- | --- | --- |
| unmetered, 600 ms | 2.1 | 2.5 | 1.76 |
| metered, 250 ms | 0.25 | 0.40 | 0.40 |
| metered, 60 ms, on TCP | 0.25 | 0.61 to 0.67 | 0.67 |

## Fix

On a long path a shop has a second standby, which it queried every second. An idle shop now queries both every 2 s.

## Open

An idle shop must also be reachable within 3 s after both of its hubs crash, and only its own ping starts that recovery. The recovery takes
about seven RTTs, and longer on TCP, which leaves 1 s between pings at 250 ms, and 1.3 s on TCP. The 0.25 GB pay for one every 2 s on UDP, and TCP adds
headers and ACKs to each. The two promises conflict there, and reachability was kept, since `record-15` and `uplinks-10` failed with rarer pings.
No cheaper ping was tried.

## Tests

The case, which is marked as open.
