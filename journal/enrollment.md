# Enrollment and the inventory file

## Problem

A new device has no key that anyone knows, sits behind NAT and may believe that it is 1970. Shops
cannot reach the store. The forwarding threads must not wait for a store write.

## Options

These were compared on paper; only the last was built.

| option | why not |
| --- | --- |
| HTTPS to a hub | certificate validity needs a clock, or a custom verifier |
| a message in the tunnel's UDP protocol | needs its own retransmission, and lets unknown keys past the tunnel's first check |
| Noise with the token as pre-shared key | the store would hold the secret itself, so reading the store would be enough to enroll |
| **Noise IK on a TCP port of the hub** | chosen |

The token carries a 128-bit secret, the policy key and the keys and addresses of up to three hubs:
about 200 characters with two hubs. It is pasted, not typed, and has a checksum. One round trip
follows the TCP handshake, and only the hub reads a clock. The store has the secret's hash.

The first message of IK can be replayed. That is harmless here, and even needed: a device whose
response was lost sends the same request, so a used token succeeds again for the same key only.
The device syncs its key before it spends the token. The inventory's compare-and-swap decides between
concurrent devices; in the test, eight race through two hubs and one wins.

## Files as people save them

Running about 100 respellings through the inventory, policy and operator files found two silent faults.
A name with a decomposed accent or a no-break space was a different name, so it would have become a
second shop or missed its group's rules; names are now compared in NFKC and lower case. An empty
`directory = ""` selected the configuration's own directory as an empty store; it is now an error.

Reviewing those results showed a third: `groups = []` meant "all groups", so deleting a service's last
group opened it to every shop. An empty selector is now an error.

An unknown CSV column is refused, with the option that skips it. Ignoring it would turn a misspelled
`group` header into 4,200 shops in the default group.

## 10,000 shops

Each enrollment made every hub and connector read, verify and apply all claims again. Three changes, measured only together, make its cost constant:

- An announcement leaves a copy of the claim in a short log in etcd. A reader that finds the log incomplete reads everything, as before.
- Gateways keep the inventory indexed by token and key.
- A roster still costs a pass over all shops, so a series of enrollments is published once a second.

With 10,000 pending shops, and 12 hubs and three etcd members on three cores of a busy machine (`fleet_enrollment_is_timed`, loopback):

| build | enrollments a second | CPU time of each: etcd, gateways |
| --- | --- | --- |
| `68382b9`, release build, first 500, two runs | 8 and 9 | 115 ms, 213 to 218 ms |
| this design, development build, all 10,000, three runs | 92, 69, 72 | 13 to 29 ms, 8 to 20 ms |

The first and the last 2,000 had 75 and 84, 96 and 58, and 76 and 87 a second. The slowest 500 had 65, 49 and 44, in runs beside compilers, so two runs
dipped below the target of 50. A fourth run ended after 5,500 because the machine's disk was full.

10,000 connected shops did not fit on those cores. With metered uplinks, whose idle traffic is lowest, about 7,900 were healthy before the cores were
saturated and the count fell. Running the shops' idle timers only every 30 s did no better. `fleet_commands_are_timed` runs that size by default on a larger machine.
