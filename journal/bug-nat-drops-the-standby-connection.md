# Behind a NAT, a hub's crash stalled bulk on the TCP fallback for 5 s

Found by an independent model tester: `trace-5`.

## Cause

The standby's connection for video and bulk never carried a byte, so a firewall had always expired it. The failover then needed a
timeout, and a TCP and a TLS handshake.

## Fix

If that connection has been idle for 10 s, the shop's next packet on the other one also causes a TLS key update on it. It thus
survives about as well as the first, and wakes no radio by itself. The case has 0.76 s at an RTT of 300 ms, against 5.3 s.

## Cost

Two to four small segments per hub, at most every 10 s. An idle metered shop on TCP measured 0.67 GB a month, against 0.61 to 0.67.

## Tests

The case.
