# A shop's kernel enforced an older version, or none

## Found

An independent model tester, with `access-7`, `access-8`, `access-9` and `access-15`.

## How it showed

Guests reached the tills, or tills the internet: after a boot with an old disk or a saved firewall, with the default
`interfaces`, and with `block_when_stopped = false`.

## Cause

The guard took the disk's policy for the current one, and an existing access table for a newer one. The routing rules
named only the interfaces that were listed, or that certainly were local when they were installed.

## Fix

A routing rule names the confirmed version. It outlasts the process and `flush ruleset`, and no saved firewall restores
it. Without that rule a shop forwards nothing outside the tunnel. With it, an unconfirmed shop leaves the routing rules
alone, and restores the table only if its disk has that very version. The table marks packets with its version, and
another rule refuses the marks of all other versions, so a saved table opens nothing either.

Without `interfaces`, every interface but the uplinks is a LAN. One that appears later forwards nothing until the rules
name it, which a link notification triggers at once. `block_when_stopped = false` now removes only the rules of the
tunnel's traffic.

The new test also showed that nft 1.0.6 cannot load its own listing of `ct reply proto-src`, so a saved firewall failed
as a whole. The rules now use the direction and the packet's ports.

## Rejected

A version inside the nftables table alone: it is saved and restored with the table. Routing rules without interface
names: the reverse-path filter's lookups meet them too, and the host's own packets need an exemption before them.

## Cost

After a boot, nothing passes between the LANs, to the internet or for containers until a hub has confirmed a version. A
shop that boots without an uplink therefore cannot print across VLANs. A restart of the gateway alone keeps the rules.

## Tests

The four cases, `guard-1`, and `gateways/local_access.rs`.
