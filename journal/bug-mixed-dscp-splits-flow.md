# A flow with mixed DSCP values was split, reordered and late

Found by an independent model tester: `datagrams-6`.

## Symptom

Of a stream with AF41 and AF42, a quarter arrived out of order, and after a pause of the shop up to 456 ms old.

## Cause

The kernel's rules and the state machine both classified each packet by its own DSCP.

## Fix

A rule with `dscp` adds the flow to an nftables set, whose flows all reach the TPROXY socket. The tracked flow keeps the
DSCP that gave it its class. A later DSCP can only make a flow real-time, because after a restart it is chance which
packet comes first.

If a real-time datagram still comes through the TUN device, it joins its flow with the earliest time at which it can
have arrived, or is refused if the socket may have received a later one. The worker then adds the flow to the set, with
a packet that a rule records and drops. That packet's UDP length is 1, so no socket would accept it if the rule were
missing.

## Failed and rejected attempts

Adding set elements over netlink was rejected: a transaction waits for the lock that `nft` holds during a reload.

## Cost

A routed flow of another protocol, such as ESP, now has the class of its first packet, as documented, and no longer one
per packet. One more set lookup per UDP packet.

## Tests

The case; `marked_reply_makes_a_flow_real_time_before_a_later_rule`.
