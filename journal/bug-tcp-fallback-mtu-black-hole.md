# The TCP fallback carried nothing past a smaller MTU without ICMP

Found by an independent model tester: `uplinks-2`.

## Symptom

A network blocked UDP, and silently dropped packets over 1,492 bytes. No payment passed.

## Cause

The connections used the interface's segment size. The first full segment blocked each of them.

## Fix

A shop announces 1,220 bytes in its SYN, which limits both directions. After a connection that opened and failed within
10 s, the next one uses 536 and then 196 bytes. Enrollment uses 536. The kernel's `tcp_mtu_probing` is a setting of
each host, and acts later than the connection's timeout.

With an MTU of 300, the first attempt still hung: the hub's part of the TLS handshake was lost, and the shop had nothing to
send that could time out. It now gives up a handshake after 5 s.

At first every early failure counted, and a tester's flapping link (`lockout-2`) ended on 196 bytes. A failure now counts
only if the connection's largest write is unacknowledged, or the hub has given up before a full segment arrived.

A hub's crashes still counted (`admin-5`). Giving up now takes 3 s without data, on a connection that is in its TLS
handshake or whose reset answers a write.

## Cost

By arithmetic, headers take 0.7 points more of a full segment. An outage that begins with a new connection's first large segment
leaves the path on smaller segments until its next connection.

## Tests

`segment_size::tests`, `admin-5`, and `uplinks-2`, which takes other sizes in `PATH_MTU`.
