# No IPv4 real-time datagram passed a point-to-point interface

Found by an independent model tester: `datagrams-5`.

## Symptom

0 of 200 datagrams reached a server behind a TUN device, as with WireGuard or GRE.

## Cause

On such an interface, the kernel keeps one IPv4 neighbor entry with the key 0.0.0.0. The gateway asked for the next
hop's own entry, and held each datagram until it expired.

## Fix

If there is no entry, the gateway reads the interface's flags. `POINTOPOINT`, `NOARP` and `LOOPBACK` need no resolution.

## Cost

One more netlink request per query of a next hop that has no entry.

## Tests

The case.
