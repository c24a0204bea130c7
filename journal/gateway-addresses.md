# Access rules for the gateway's own addresses

A guest whom the rules denied everything reached the gateway's address in the tills' LAN (`segment-1`): the rules were in
the forward hook, and Linux accepts a packet for any local address on any interface.

- **Hook.** The input hook would miss a container's published port, whose destination is translated first. The rules run in
  prerouting before that translation, on the opener's packets. Replies to the host's own flows pass.
- **A LAN's own address.** By interface alone, two subnets on one bridge would reach each other's gateway address. By
  inventory prefix alone, one prefix over two VLANs would. So a packet is exempt within one subnet of its interface, or
  within one prefix if the address is on that interface, which also works at boot, before any subnet exists.
- **One barrier.** The kernel's `local` routing rule has priority 0, so no routing rule can repeat the check. Moving that
  rule would affect every program on the host. After `nft flush ruleset` on a stopped shop, these addresses are open, as are
  those that the host's own firewall protects.
- **`explain`** knows no subnets. It takes two addresses with the same prefix and segments for one subnet, and prints what
  holds otherwise.
