# The checks of interfaces and source addresses lapsed in a firewall reload

A model found it by reading the rules (`guard-4`, `guard-7`).

## How it showed

Between `nft flush ruleset` and the gateway's repair, a guest sent into the tunnel with a till's address. Hosts on an
uplink or an unlisted interface used a shop's forwards, and sent through a connector. Separately, a LAN that was added to
`interfaces` stayed refused after a restart until a hub confirmed a version.

## Cause

Those checks existed only in nftables. A shop's routing rules named only the unlisted interfaces that had a route, and a
start without a confirmed version kept them unchanged.

## Fix

| check | second barrier |
| --- | --- |
| `interfaces`, on shops and connectors | the listed ones jump over a rule that leads to blackhole routes, so a new interface is covered too |
| the source address, with segments | one such rule for each LAN and each own prefix that is not routed through it |
| forwards | a socket filter on the interface's index; no routing rule applies to a local address |

The filter lists the refused indexes, not the admitted ones: accepted connections and an earlier release keep it, and
must work on an interface that is created again. So an interface that appears during a reload is open to the forwards
until the same update that repairs the table.

A connector's reverse-path lookup of a request toward an unlisted interface looks like a packet from there, and so does a
translated answer. nftables marks both, and the rule exempts that mark (`guard-6`).

## Gaps in the check itself

An independent model tester found three more.

| case | how it showed | fix |
| --- | --- | --- |
| `edges-8` | A broadcast from an untrusted interface passed a forward on a wildcard address. | The check covers every destination that the host receives. |
| `edges-9` | An uplink without `interface` could use a forward. | An interface with a default route is untrusted if the shop's LAN is on another one. |
| `edges-2` | A connector with `interfaces` dropped its own reset between two shops. | Its TUN devices are admitted. |

## Regressions of the first version

| case | how it showed | fix |
| --- | --- | --- |
| `filter-1` | A refused reload had already replaced the filter of the shared sockets. | Inherited sockets change together with the nftables table. |
| `filter-2`, `filter-4` | A TCP forward kept the filter of its creation. | It is updated like a UDP forward. |
| `filter-5` | A crashed upgrade left the routing rules to a release that never updates them. | A successor that finds no such rules adds them once it can no longer be rolled back, after 15 s. |

After a downgrade in place, a forward still refuses the interfaces that it refused before, until a restart.

## Rejected

| option | why not |
| --- | --- |
| a table with `flags owner`, which no flush removes | a saved `nft list ruleset` would contain it, and could not be loaded |
| forwards that accept only packets with a mark from nftables | each reload would discard a forward's datagrams, and a downgrade would close it |

## Cost

With `interfaces`, each routed packet passes a few more routing rules, and a connector has one more route for each run of
shops' prefixes.

## Tests

`guard-4`, `guard-6`, `guard-7`, and unit tests in `prefixes.rs` and `forward_filter.rs`.
