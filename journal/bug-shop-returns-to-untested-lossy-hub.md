# A shop returned to a lossy hub for the sake of its fiber

Found in the simulator, on other seeds of `overlap/lossy-hub-and-cut-standby` with `--store etcd`.

## Symptom

Seed 9101 had delivered 97.75% of a call, against 99%. It passed before this fix, but seed 9138 delivered 86%.

## Cause

60% loss failed the hub's leg before the shop's test had a verdict, so the shop left a hub that had no finding. When the leg
held for 2 s, the shop returned, because its fiber reached only that hub. It then took 1.5 s to find the loss.

## Fix

A hub that was left for a failure is tested as soon as it is healthy, if it has an uplink that the active hub lacks. The test
ends within the 0.75 s of that uplink's comparison. Other hubs are not tested, so that a restarted hub gets no probes from all
of its shops. Seeds 9100 to 9179 pass.

## Tests

`scenarios_pass_on_the_seeds_of_earlier_failures`.
