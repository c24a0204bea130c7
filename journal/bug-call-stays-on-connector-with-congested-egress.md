# A call stayed on a connector that could not deliver it toward the shop

Found by an independent model tester: `journey-10`.

## Symptom

Other traffic kept a queue of 200 ms on the link from one connector to the hubs. 25 s later, all of a call arrived upstream and none
downstream, although the pool's other connector was idle.

## Cause

The shop avoided that connector for new flows, but moved a call only if it lost the datagrams that the shop sent.

## Fix

The shop also counts a call's datagrams that arrive expired, and moves the call off an avoided connector if they exceed 2%.

## Cost

One table lookup per received datagram. Datagrams that never reach the shop are not counted, so loss toward the shop without
delay moves no call.

## Tests

The case, and `call_is_lossy_while_over_two_percent_of_its_received_datagrams_expire`.

## Open: a call in which only the server sends

Found by an independent model tester: `reroute-5`. With the same fault, none of a one-way call arrives, and the slow connector
logs the call's end every 1.2 to 2 s.

The cause is from reading. `move_flows` only resets the flow, and the move needs the phone's next datagram. The pool passes the
server's datagram to the first connector in the shop's order that has a path, which is the slow one. No fix was attempted: the
shop would have to open the flow on its current connector itself, or the pool's lookup would have to know that it avoids one.
