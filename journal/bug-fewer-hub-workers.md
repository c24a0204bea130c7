# Lowering a hub's `workers` locked shops out

Found by independent model testers: `store-9`, `uplinks-18`.

## Symptom

The hubs went from 4 workers to 1 while shops were switched off. Those whose stored policy selected a removed worker
never connected again, on UDP or TCP.

## Cause

A shop dialled only the worker that its stored entry selected. That entry also hid the one in its file.

## Fix

While the selected worker is silent, the shop also probes a fallback: worker 0, at the entry's addresses and at those of
its file, on both transports (`dialer/fallback.rs`). It changes to the fallback 1.5 s after that has responded, and from
there probes the selected worker. A connector uses the leg to worker 0 for standby traffic while the selected one is
down.

Dialling both and taking the first response would put shops on worker 0 whenever a hub restarts. Refusing the push
would not help a shop whose stored version is wrong.

## Cost

A dead hub with several workers gets one more initiation and one TCP connection attempt per uplink, at intervals that
grow from 1 to 30 s (10 min from an idle metered shop).

## Tests

`dialer::fallback::tests`, and the two scripts.
