# A shop kept a hub behind a standing queue

Found by an independent model tester: `journey-3` and `journey-7`.

## Symptom

Other traffic overloaded the link to one hub, which then had a queue of 200 ms and 22% loss. Its shops stayed, and 13 to 17% of a call
arrived. When the route from a hub to a shop became 160 ms longer, the shop left, but returned within a minute, and then got no call.

## Cause

A queue of 40 ms prevented the probe test, because the shop took it for its uplink's. The comparison of routes uses base RTTs, and
the shop's estimator takes a rise of the return delay for a queue without end.

## Fix

A queue on the control path that lasts 2 s, and that a later report of the standby on the same uplink lacks, now starts the test. Late probes count as
lost, so the hub is impaired until a retest passes. A hub that the shop has left for a failure is tested before the return if it has such a queue.

The shops of a full hub still leave it gradually. On TCP the comparison does not apply, because each connection has its own queue.

## Cost

A call suffers for about 3 s before the shop leaves. `status` calls the hub lossy. After a longer return route, it still shows the old RTT.

## Tests

Both cases, and `queue_is_at_the_hub_if_it_lasts_and_a_later_report_of_another_hub_has_none`.
