# A bridged LAN merged, truncated and corrupted datagrams

Found by an independent model tester: `datagrams-2`.

## Symptom

Ten GSO segments arrived as one datagram, 65,507 bytes arrived as 65,503, and a datagram with a bit error arrived under
a new, valid checksum.

## Cause

With `bridge-nf-call-iptables=1`, prerouting runs inside the bridge, and `ip_rcv` then discards the socket that TPROXY
has selected. The gateway therefore read a bridge's datagrams from NFLOG ([interception](interception.md)). That hands
over the packet before IP and UDP have looked at it, and copies at most 65,531 bytes.

## Fix

NFLOG is gone. A rule in the input hook sees a marked datagram that has lost its socket, and duplicates it to the
loopback device, where TPROXY takes it again. The kernel thus segments, reassembles, verifies and stamps it like any
other. A loopback packet keeps its route, so no reverse-path filter applies, which is what had ruled out a second pass
through veth.

The same mistake: a packet from a TUN device or from another connector became a datagram without a check of its length
or checksum, also after reassembly. `parse_datagram` now checks both.

## Failed and rejected attempts

Segmenting in the gateway was rejected on paper: NFLOG reports neither the segment size nor the bytes beyond its limit.

## Cost

With `bridge-nf-call-iptables=1`, each real-time datagram passes the host's input, output and prerouting hooks once
more. Its timestamp is that of the second pass, microseconds later. Datagrams that wait in the NFLOG socket of `23df9d0` at
the moment of an upgrade are lost without an error.

## Tests

The case; `corrupt_or_truncated_packet_is_no_datagram`;
`lan_on_a_bridge_works_with_bridge_netfilter_and_source_validation_by_mark`.
