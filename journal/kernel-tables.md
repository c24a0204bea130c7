# Kernel tables that all devices share

All figures: namespaces on one machine, Linux 7.3, `nf_conntrack_max` 262,144.

## Problem

A shop with two LANs tracks connections, for its access rules. One device's short TCP connections each left an entry for
120 s, and filled the table. The kernel then drops the first packet of every new flow, payments included. It evicts only
entries that have seen no answer. With 8,192 entries, as on a host with 1 GB, 70 connections a second suffice.

## Connection tracking

| Option | Result |
| --- | --- |
| `notrack` for the tunnel's traffic | Not built. A host firewall's `ct state established` and `preserve_source = false` need the entries, and other devices' flows between LANs would still fail. |
| `ct count` per source | Not built. As I remember `nf_conncount.c`, it does not count `TIME_WAIT` entries, which are this fault's. |
| A rate per source alone | Not built. To bound entries that last 120 s, it must be 8 a second on the small host, and established entries last 5 days. |
| Shorter timeouts | Not built. They are the host's settings, and bound no open flow. |
| Shares from a dump of the table, and rates that bound the growth between two dumps | Chosen. |

Below half of the table, the thread only reads two counters. Above, it deletes the entries of closed TCP connections, and
counts the others by opener. An opener may have as many as are free (the dynamic threshold of switch buffers), and at least
1/32 of the table. So one device stops at half, and many equal ones can still use nearly all. The other addresses of a /24
or /64 may together have twice that, against a device with many addresses; its neighbours are then refused with it.

| Case | Before | After |
| --- | --- | --- |
| `tables-1`: 262,144 short connections | the table fills | all succeed, 124,361 entries remain, 5 of 5 payments |
| `tables-2`: UDP flows from one address | 100% | 53%, and the device is refused |
| then from 100 addresses of its subnet | 100% | 92% with a check every 500 ms; a half-full table is now checked every 100 ms |

The rules exist only once the table has an entry, because a `ct` expression turns tracking on, and connectors usually run
without it. They are best effort: if the kernel refuses them, the version is still acknowledged.

## Neighbor tables

They hold 1,024 entries by default, for all namespaces. A scan through the gateway creates one per address for 3 s, and a
request from a new address one for at least 5 s. So a rate bounds their number: a burst of a quarter of `gc_thresh3` and
1/64 of it per second for each source, and twice that for each interface. Known next hops cost no token. In `tables-3`,
12,000 addresses created 11,999 entries in each of three ways, and now 4,115 to 4,170 (the burst is capped at 4,096).

## Two mistakes

Only forwarded packets kept a next hop known, and the answers of a proxied connection are not forwarded. With the rates of
the default `gc_thresh3`, a server that polled 200 tills every 5.5 s reached 115 to 123 of them without a retransmission. The
gateway's FIN now keeps the next hop known for 60 s, and it reaches all 200 (`tables-4`). The SYN-ACK would be the earlier
evidence, but a connector would need one more hook for every packet.

The first set of next hops kept an element for 5 s, and refreshed it with 60 s. `nft` then cannot load its own listing, with
either value as the set's default, so a saved firewall failed as a whole (`rules-2`). There are two sets now. For the same reason the
sets have interface names, and no indexes: a listing names those, and an interface can be absent at boot.

## What remains

- A stopped gateway has no limits.
- With the default `gc_thresh3`, routed UDP from one source to devices that never answer is limited to 16 of them a second,
  and each counts again after 5 s: 90 of 200 datagrams arrived in rounds of 5.5 s.
- While the policy has segments, the source check drops what arrives on keepalived's `use_vmac` interface, as in 0.2.1.
- Fragment reassembly has no share, and is only reported. A rule cannot tell a fragment that will never be completed from
  one of a video frame.
- The host's own answers to forged on-link addresses, and real-time datagrams, create neighbor entries without a limit.
  A limit on the former would also drop a busy DNS or DHCP server's answers.
- One device can fill the sets of real-time flows. The others' datagrams that match a rule are still proxied.
- Entries without an answer, from forged addresses in many subnets, can fill the table. The kernel evicts those itself.
