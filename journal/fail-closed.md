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

## Losses that had no error

| loss | change | rejected |
| --- | --- | --- |
| A connector denies routed UDP between two shops. | It sends an ICMP error as a routed packet of the lowest class, so shops of 0.1.0 accept it, and it is paced. | A new session message: the priority subflow is not paced, so a denied flood would have delayed calls. |
| A killed gateway's kernel refused one datagram a second per host. | `nestgate guard`, whose unit can write `/proc/sys`, disables the per-host limit. The total of 1,000 a second remains. | Clearing `icmp_ratemask`, which also removes the total limit on the uplinks. |
| The same for a stopped gateway. The setting did not help: `ip_error` limits the errors of an unreachable route separately. | The guard rejects in prerouting what has no route. | |
| Routed packets that were held for 2 s found no path. | They draw a host-unreachable error. | |
| One reordered fragment lost a real-time datagram. | Reassembly in any order, with two largest datagrams per flow. | |
| Each upgrade restarted the wait for a receipt. | The handover carries the deadlines in a new field. | Refusing all at the import, which would also refuse delivered datagrams. |

Drops from the routed queues are the congestion signal, so they are only counted. Two leaks of the rule were closed with these: `enroll` omitted
the other shops' ranges, and a gateway without a TUN device accepted connections before the server did. It now does not start.

## Before the first policy

An `[intercept]` table without `prefixes` knew no service until the first policy, and the host forwarded everything in clear. So did every connector of `init` before its first inventory.

| option | result |
| --- | --- |
| require `prefixes` | files of 0.1.0 would not open, and a list goes out of date |
| refuse private ranges only | a service can have public addresses |
| reject in nftables what leaves on an uplink | a flush opens it, and unnamed uplinks are unknown at boot |
| **one routing rule, `not iif lo prohibit`, while the disk has no policy** | chosen; it needs no interface name, and also holds for the unknown access rules between LANs |

It applies with `prefixes` too, because a shop that loses its disk has only those of its enrollment. It stays under `[fallback]`, which names only payments; a second rule lets the TUN device's packets reach the LAN.

## Left as it is

- A killed process cannot refuse what it had accepted, and a paused one never sees what overflowed its socket.
- Before the first policy, only `prefixes` guard the applications of the gateway's own host. It needs DNS, NTP and the operator's SSH, which nothing distinguishes from a service.
- `memory_limit_mb` is soft in an outage of many shops, but nothing is lost. Each open stream can still fill a window of 32 KiB and a socket buffer of 128 KiB or more.
  Reserving those would admit 4,700 flows by default, a smaller buffer drops segments ([isolation](isolation.md)), and a reset breaks promise 1.
- The shops' ranges are at most 12 and 4. They now widen until they cover all public prefixes, which can block foreign addresses; before, some were not covered.
