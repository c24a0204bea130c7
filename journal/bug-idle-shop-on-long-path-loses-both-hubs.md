# An idle satellite shop needed 3.9 s after both of its hubs crashed

Found by an independent model tester: `record-12`.

## Cause

At 600 ms, the next ping leaves within 0.7 s of the crash, and is overdue 0.7 s later. A third hub then needed a round trip
each for its handshake, its query, the comparison and the attachment. So a dial after the crash cannot keep 3 s.

## Fix

A shop whose fastest uplink has an RTT of 200 ms or more keeps a tunnel to a third hub. By arithmetic the worst case is 2.75 s;
the case had 2.3 s, and the simulator 2.95 s with a new connection.

## Cost

One more standby's keepalives: a ping every 18 s on an idle metered uplink, which already sends one a second. If all three
hubs crash, the stall is as long as before.

## Tests

The case, which needs an idle machine, and `scenarios/overlap/idle-satellite-shop-loses-both-hubs.toml`.
