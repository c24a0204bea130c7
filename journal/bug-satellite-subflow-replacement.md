# The replacement of a satellite subflow took over 3 s with one lost packet

Found by reading, in the work on [slow connectors](slow-connectors.md#the-replacement-of-a-satellite-subflow).

## Cause

The replacement delivers after 2.9 s at an RTT of 600 ms, so there is no time to repeat a packet.

## Fix

It needed no further change. Since the [fix for upgrades](bug-hub-crash-in-upgrade-on-satellite.md), every handshake on a long path
and its first payments cross two hubs, and that includes a replacement. The new test drops each packet of the 2.95 s in turn, in
either direction, and the payment always arrives. A shop without any standby hub has no such copies.

## Tests

`replacement_on_satellite_takes_no_longer_if_any_one_packet_is_lost`.
