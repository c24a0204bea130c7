# Replies, segments and flows between shops

The options were compared by reasoning; `crates/nestgate/tests/gateways/` checks the chosen ones.

## What is a reply

A routed packet was allowed if either side could have opened its flow. A service may open flows from any port, so every packet to
port 161 passed as a possible reply. Replies and fragments also matched no rule, and got the default class.

| Option | Result |
| --- | --- |
| The kernel's conntrack | It would track every tunnel packet too, a TUN device does not pass its verdict on, and the simulator has none. |
| A flag from the sending gateway | A connector cannot trust a shop's flag. |
| A table in the state machine, at both ends | **Chosen.** It stores only the opener and its DSCP, and each packet is classified again, so a new policy applies at once. |

"A reply always has its opener's class" fixes a DNS query from port 10000, and breaks its mirror image: a server sends RTP first,
from port 10000 to a phone's port 4000, and the whole call stays bulk. The two differ only in the other port, so a reply can take
over a flow that matches no rule, unless that flow goes to a system port.

ICMP errors were first allowed for any flow that the other side could open. That let a shop send errors about any port of a
restricted service, so they now need a flow that exists.

## How one rule serves all shops

| Option | Result |
| --- | --- |
| Named prefixes in the inventory | Handles any layout, but changes the stored format and the hub's answer, and needs 4,200 rows edited per new segment. |
| Offsets and positions relative to each shop's prefixes, in the policy | **Chosen.** Stored files are unchanged, the definition is signed and versioned with the rules, and groups cover different layouts. |

## Between shops

A hub never sees plaintext and shops have no sessions with each other, so the flow passes through connectors. Sending it to the
data centre's router and back would have needed no code, but it would restart the 150 ms of a datagram and depend on that router.
It stays inside the pool's tunnels instead, with its arrival time.

The first TCP attempt failed with "no route to host": after a `route` chain changes a packet's mark, later chains of the output
hook still see the old `oifname`, so the guard rejected it. Those packets have a mark of their own.

A shop has no inventory, so packets for other shops used to follow its default route. A `shop_range` key in the policy would
miss existing policies and any shop imported outside of it. Hubs instead send a cover of the inventory in 16 prefixes.
