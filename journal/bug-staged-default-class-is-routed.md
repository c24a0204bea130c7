# A staged real-time `default_class` had no age limit

Found by an independent model tester: `access-20`.

## Symptom

21 of 74 datagrams to a canary were late, by up to 610 ms.

## Cause

The connector's kernel rules had the candidate's real-time rules but not its default class, and a packet from the TUN
device was always routed.

## Fix

The rules include the candidate's default class. A real-time datagram is [never routed](bug-mixed-dscp-splits-flow.md),
which also covers the time after a firewall reload.

## Cost

While such a version is staged, a connector reads all UDP from its socket, so other shops' routed datagrams lose their
TTL and DF.

## Tests

The case.
