# Downloads collapsed on a full leg with a short buffer

A model found this in the simulator while it tested another fix. The scenario is `overload/short-leg-buffer`.

## Symptom

Eight shops download 7 Mbit/s each over legs of 35 Mbit/s with a buffer of 10 ms. Some got 135 kbit/s while their links
carried 15 Mbit/s, their streams stalled for over 10 s, and calls lost up to 3.5%.

## Cause

1. A connector sends a packet of 63 KB at the uplink's rate, and its last segments overflowed the leg's buffer. One lost
   segment loses the packet. Packets shrank only with the uplink's loss, which was zero, so each repetition was lost too.
2. The leg's limiter looked only at delay. The buffer overflowed before the least delay of an interval reached the target,
   so the connector sent twice the leg's rate.

## Fix

Each lost packet halves the length of its subflow's next ones. A leg's losses count like the limiter's own drops, if they
meet a queue and exceed 1% of an interval. Cells are the slowest shop's Mbit/s and the worst call's loss, simulated on seed 1.

| change | buffer of 10 ms | 2 ms |
| --- | --- | --- |
| none | 1.7; 1.4% | 0.13; 5.8% |
| shorter packets | 3.6; 0.5% | 1.3; 10.5% |
| and losses as drops | 3.5; 0.5% | 2.4; 0.8% |

## Failed attempts

- Counting losses only beside 2 ms of queue missed the shorter buffer: calls lost 16%.
- Counting them four times left calls with 0.35% of loss there, but shops with 1.3 Mbit/s.

## Cost

Calls still share a short buffer with the bursts of bulk, and lose what the table shows. A busy leg that loses several percent at
random, and whose delay varies, can count as full.

## Tests

The scenario, `bulk_arrives_although_every_long_packet_loses_a_segment` and
`loss_starts_a_limit_only_if_it_is_frequent_and_meets_a_queue`.
