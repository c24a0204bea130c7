# Running hubs ignored the proof of a rollback

An independent model tester found it (`store-19`).

## How it showed

The store and the hubs were rolled back together. The operator's next command wrote its proof, but the hubs went on
confirming the old version to shops.

## Cause

A gateway read the proof only until its first successful read.

## Fix

Each read compares the proof's revision, and repeats the full check if it or the policy has changed. Refusing is not
enough, because a shop starts without the store once all hubs answer. So a running gateway also applies the proof's
version, as it would a shop's.

A copy with a successor of the store's key now counts as a proof whatever its number. So a hub that has lost its disk
learns from any other that the store's policy has a retired key. If no other gateway runs, or someone with write access
deletes the proof, nothing on that hub can know of the rotation.

## Cost

Each read of the policy by a hub or a connector takes two requests instead of one.

## Tests

`store-19`, `hub_that_has_lost_its_disk_learns_from_another_that_a_key_is_retired`.
