# After a hub's return, guests' downloads stopped all calls

Found by an independent model tester: `uplinks-8`.

## Symptom

After a failover and the return to the first hub, the limit of breakout was over 500 Mbit/s on a link of 20, and stayed
there. Guests' downloads filled the link's buffer, and no voice datagram arrived in time.

## Cause

The limit took the tunnel's rate from the byte count of the active hub's path. At the return, that count jumped by the
path's whole history, which passed for a rate and raised the capacity. A decrease then needed either a rate near that
capacity, or packets that wait in the gateway. With so high a limit, neither occurred.

## Fix

The shop counts the bytes of each uplink for all hubs together, which also covers a secondary hub's traffic. A lasting
queue of over 30 ms now lowers the capacity whenever guests have over 128 kbit/s, so the limit follows a link that
is far slower than any earlier estimate.

## Cost

One addition per received packet and per sent batch of a shop.

## Tests

The case: 18 Mbit/s, and 300 of 300 datagrams. `limit_follows_a_link_that_becomes_much_slower_while_no_packet_waits`.
