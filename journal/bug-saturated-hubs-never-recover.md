# Saturated hubs do not recover after the traffic has ended

Open. Found while tracing [the collapse of `failover-storm`](bug-collapse-on-too-few-cores.md); its case is `storm-1`. It
has been shown only in the simulator, with `23df9d0` too. It may be a further cause of the collapses on 32 cores.

## Symptom

Each row is one run of seed 41 with the traffic of `failover-storm`, for 15 s.

| shops | hubs, and each one's share of a core | packets/s at the hubs | result |
| --- | --- | --- | --- |
| 40 | 3 at 5.5%, one crashes | 8,000 | all bytes in time |
| 40 | 3 at 4%, one crashes | 33,000 | 0.4 of 22 Mbit/s; over 400 `lost_bytes` |
| 40 | 3 at 4% | | shops still change hubs 230 s after the traffic's end |
| 14 | 1 at 4% | 2,700 | all bytes in time |
| 200 | 3 at 20%, one crashes | 41,000 | all bytes in time |
| 200 | 3 at 12%, one crashes | | shops still change hubs 90 s after the traffic's end |

These `lost_bytes` are flows that made no progress for 10 s, and got no error.

## Cause, in part

A hub whose urgent packets exceed it drops those that have waited 40 ms, answers and feedback included. Uplinks, hubs and
connectors then seem to fail in turn, and each shop changes its hub about twice a second. The reactions quadruple the
packet rate, which keeps the hubs saturated. Which packets dominate was not measured.

## Failed attempt

From a shop's fifth failover in a row, it neither compared hubs nor failed over for 0.5 to 8 s. The hubs still had 28,000
packets/s and did not recover, so changes of hub are not the only source. The attempt was not kept.

## Next step

Count the hubs' packets by kind. The suspects are pings on suspect paths, `HubSuspect` notices, and copies of payments.
One budget per shop for all of these, which shrinks while every hub is suspect, would bound them.
