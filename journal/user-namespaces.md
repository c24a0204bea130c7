# Rules in a user namespace

Namespaces on one machine, Linux 7.3, nft 1.0.6.

## Problem

The manual says that the capabilities of a user namespace are enough. No rule was installed there, and `doctor` passed,
because it tried a sample of expressions. It now checks the gateway's real transactions (`nftables-3`).

## Header writes

The kernel refuses `ip6 hoplimit set` outside the initial user namespace. It accepts `tcp option maxseg size set` and
`meta mark set`. The statement repairs a checksum that connection tracking has stored
([the bug](bug-bridge-discards-ipv6-datagrams.md)). Where a probe is refused, the gateway leaves it out, and sets its
namespace's `nf_conntrack_checksum` to 0, so that no sum is stored.

## Large transactions

A transaction is one netlink message. Without `SO_SNDBUFFORCE` it has at most `wmem_default`, 212,992 bytes, which is
a few thousand prefixes. `nft` fails with "Message too long".

| Option | Result |
| --- | --- |
| Raise `wmem_default` | It belongs to the host, and a container cannot set it. |
| Flush each set, and fill it in several transactions | Not built. For seconds, the nftables guard would have holes and proxied connections would be routed. |
| Add and delete only the difference | Not built. The first installation and a repair are still too large, and so are the access rules. |
| Fill a dormant table under another name | Not built. It replaces the hooks, empties the sets of replies, and renames what the workers probe. |
| Fill sets and long chains under new names, then switch to them in one small transaction | Chosen. It is atomic for packets, and runs only after "Message too long". |

`nftables-2` runs a shop with 400 access rules and a connector with 20,000 prefixes this way, through an import, a
firewall reload and a stop. The split reads the line format that `ruleset.rs` writes. Each change of the inventory loads
all sets again, as in the initial namespace.

## Other programs' transactions

The kernel sends every change of any table to every listener. The gateway took an overflow of that queue for damage, so
each refresh of a large blocklist replaced its tables. A socket filter cannot select a table, because one buffer holds many
messages, and a larger queue alone is not available in a user namespace. So the gateway hashes a netlink dump of each table
after installing it, and compares after an overflow (`nftables-1`). One case still counts as damage without proof: an
overflow while the gateway's own commit runs beside another program's. With a queue of 32 MB, that needs some hundred
thousand elements, except in a user namespace.
