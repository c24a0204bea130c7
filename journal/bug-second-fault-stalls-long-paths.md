# A second fault stalled flows on long paths for over 3 s

The simulator's fuzzer found it, in 4 of 20,000 untuned seeds of the `overlap` family. The case is `overlap-1`.

## Symptom

Flows stalled for 3.28 to 4.55 s. Each seed has a lossy hub beside another fault, and only LTE of 300 ms or more and a
satellite. None broke an invariant.

## Cause

The test that blames a lossy hub was slow on a long path, and could compare it with a hub that had just failed. The shop
could also move to a hub that lacked its faster uplink, and then had to move again.

## Fix

Probes are closer together, a new hub is tested at once on a long path, and the shop prefers a hub with all uplinks.
[Handshakes cross two hubs](bug-hub-crash-in-upgrade-on-satellite.md), and
[long paths keep a third hub](bug-idle-shop-on-long-path-loses-both-hubs.md). [Overlapping faults](overlapping-faults.md#four-more-seeds)
lists each seed and change.

## Tests

`overlap-1` runs the four seeds with a limit of 3 s.
