# Routed UDP vanished with its session, and during a slow handshake

Found by an independent model tester: `realtime-2` and `realtime-3`.

## Symptom

SIP datagrams drew no error for 0.8 s after a connector's crash, and in an upgrade on a satellite link.

## Cause

The [receipts](bug-hub-failure-discards-routed-udp.md) had two gaps. A session that was removed took its unconfirmed,
queued and held packets along. A queue that waited for its subflow's handshake counted as congested.

## Fix

A session reports those packets before it is removed, and a path without a usable subflow does not count as working.

## Cost

None.

## Tests

Both cases; `routed_datagram_is_refused_when_its_session_ends`.
