# Failing closed on the host

An independent check of `68382b9` found payload in clear in four ways, a denied flow that passed, and an `upgrade` that reported success for an
offline shop. Each of the 17 tests in `gateways/{fail_closed,failed_upgrade,local_access}.rs` fails with that release's binary.

## Which routes are local

A more specific route used to win over a service's prefix unless it had a gateway on an uplink. A DHCP server chooses the uplink's subnet and
can add on-link routes, so it could take any address out of the tunnel.

| option | result |
| --- | --- |
| ignore routes through the named uplinks | misses an `[[uplink]]` without `interface`, and a modem that the file does not name |
| trust only the listed LAN interfaces | breaks a container bridge or a management network inside a service's prefix |
| **an uplink is any named interface and any other with a default route; if one uplink is unnamed, only listed LANs are local** | chosen |

The same trick works inward: a route to a till's address through the uplink sent the data centre's packets out in clear. A forward rule now
rejects the shop's local addresses on uplinks. The cost is that the host cannot reach a modem inside a service's prefix. `doctor` warns, and exits 0,
because nothing leaks. The tunnel's own packets, DHCP and neighbour discovery are exempt.

## A second barrier

`flush ruleset` removes every nftables table, and a stopped gateway cannot restore one. Unreachable routes below the TUN routes outlast
both. They have the scope `universe`, because the kernel's lookup of a next hop skips that scope: an uplink can then still have its gateway inside such a prefix.

## Acknowledging

The rules waited 3 s after a takeover, so that published routes would not flap, and the main thread blocked for 10 s while a successor
started. Shortening either would leave a window. Instead the version tracker has a third input beside the workers and the disk, the version of the
kernel's rules. Only the published routes wait now, and the handover's setup has its own thread.

## Rules within one shop

| option | result |
| --- | --- |
| send these flows through the worker | LAN traffic at 1 Gbit/s would compete with calls, and stop with the gateway |
| nftables alone | a flush opens everything |
| **nftables marks the packets, and a routing rule refuses unmarked ones** | chosen; a flush closes everything |

An allow rule with two segments also connects shops, so `same_shop` was needed to allow printing without that. nft 1.0.6 cannot parse
`ct reply proto-src` after `ct original protocol`, so the rules use `meta l4proto`, and related ICMP errors have a rule of their own.

The manual used to advise `rp_filter=1` against a guest that takes a till's address. IPv6 has no such setting, so a `fib` rule now does it for both families.

## Undoing an upgrade

A successor can be judged only after it has the sockets, because two processes cannot use one key. Checks before the commit find absent
interfaces and refused rules, but not a wrong interface or a freeze. So the old process executes `/proc/self/exe` again after the commit, which
closes its sockets and survives the package's replacement of the file. It watches for 10 s, and takes the gateway back with an ordinary handover.

A hung successor kept copies of all sockets, so `close` sent no reset. It is now killed through a pidfd, and a reset uses `connect(AF_UNSPEC)`,
which does not depend on the other copies.

## What went wrong

- Adding pending and revoked shops to the prefixes of a connector's first worker made two workers claim one aggregated prefix. Each update
  then moved the route, and 6 of 12 runs of two tests lost a routed datagram. The first worker now drops what another has.
- Three tests first counted the connector's own delivery to the new service as a leak.

## Left as it is

- UDP that a connector denies between two shops draws no error. It is denied traffic, and the connector would have to originate a packet in the session.
- A killed gateway's kernel refuses only a few datagrams a second. The limit is a host-wide setting that the unit cannot write.
- The shops' ranges are at most 12 and 4. They now widen until they cover all public prefixes, which can block foreign addresses; before, some were not covered.
