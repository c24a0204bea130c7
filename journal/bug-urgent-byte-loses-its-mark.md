# An urgent byte entered the ordinary stream

Found by an independent model tester: `streams-6`.

## Symptom

A byte sent with `MSG_OOB` directly after `accept()`, or within 100 microseconds of ordinary bytes, arrived as ordinary
data.

## Cause

The offset of an urgent byte was stored with the socket, which the opener's side has only after its handshake; a second
offset also overwrote one that still waited. The reader tested for the mark only after epoll had reported it, so a later
read of the same turn could start at a mark that had just arrived.

## Fix

Each flow has a queue of urgent offsets, with or without a socket, and an upgrade hands it over. Linux stops a read
before an urgent byte unless that is the read's first, so each read needs proof that its first byte is ordinary. That is
either an epoll event without `EPOLLPRI`, or `SIOCATMARK` after `SIOCINQ` has shown a byte in the queue.

## Cost

Two `ioctl` calls before each read that does not directly follow an epoll event.

## Tests

The case, which now also checks that each urgent byte arrives at its mark.
