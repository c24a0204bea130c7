# Video that was pinned to metered LTE was never sent

Found by an independent model tester: `recovery-7` and `recovery-8`.

## Symptom

A shop had fiber, metered LTE and a satellite. While the fiber was down, every real-time video datagram expired, and the
routed packets of the video class stopped too.

## Cause

The selector pins video to LTE, but clears `Routes::usable` there to keep video streams on the satellite. The scheduler
required `usable` for datagrams and routed packets too.

## Fix

The scheduler applies `usable` only to streams. Datagrams leave on the pinned path. Routed packets did so too at
first, which used the data plan beside a working satellite; they now take a path of the streams.

## Cost

A class has one pinned path. While real-time video uses the metered uplink, the UDP forwards of
the video class use its data plan too.

## Tests

`pinned_path_without_streams_carries_datagrams_and_no_routed_packets` in `crates/proxy/tests/session.rs`, and the scripts.
