# Downloads hung on the TCP fallback after a NAT had dropped the idle connection

Found by an independent model tester: `uplinks-1`.

## Symptom

After 25 s without video or bulk, a download delivered nothing, while payments worked.

## Cause

Pings use only the urgent connection. The hub cannot dial, and the shop noticed the loss only by writing, which it had
no reason to do.

## Fix

After 10 s without video or bulk, and while it has no connection for them, the hub sends one such packet on the urgent
connection. The shop then sends a TLS key update on the other, which fails if that is dead. It does the same when the
urgent connection ends, as after a NAT's restart. No format changes. A TCP keepalive every 15 s would by arithmetic
have cost a metered standby 18 MB a month per hub.

## Tests

The script.
