# A stream with an urgent byte took no bytes in an outage

Found by independent model testers: `sockets-15`.

## Symptom and cause

A stream took no byte until the peer had confirmed an urgent mark. In an outage its sender's window stayed closed, and Linux
discards a closed socket after 5.5 minutes of that. The receiver got about 96 of 400 kB, and a reset.

## Fix

Such a stream gets the same write credit as others. It withholds those bytes from the peer until all of its marks are
confirmed. With 16 unconfirmed marks it still blocks, because each is a control message.

## Tests

The case, and `writer_beside_idle_streams_or_after_urgent_bytes_continues_in_an_outage`.
