# A lossy only uplink caused needless changes of hub

Found in the simulator, in the work on [degraded hubs](degraded-hubs.md).

## Symptom

Twelve shops with one uplink each, and 10 or 30% loss in each direction, ran for 120 s on five seeds. They left a healthy hub 22
times, all at 30%. Each time the comparison was the cause, and never the probe test.

## Cause

A comparison ends after about seven unanswered pings. At 30%, half of all pings get no answer.

## Fix

Each hub's path keeps its loss of the last 30 s, in both directions. A comparison lasts until chance explains the silence with a
probability of 10^-6. The least loss among the hubs counts, so a lossy hub does not delay its own replacement. The same runs have no such change.

## Cost

A real failure of the hub is confirmed about 0.1 s later at 10% loss, 0.55 s at 30%, and at most 0.75 s. Under 3% there is no delay.
Calls and payments cross the standby meanwhile.

## Tests

`lossy_uplink_extends_the_comparison_but_a_lossy_hub_does_not`.
