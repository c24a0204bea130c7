# An evolvable wire format

## Problem

Messages were bare postcard values. An unknown datagram type reset every flow of a session, a longer `Query` was
rejected, and the handshake truncated its payload at 40 bytes. `PROTOCOL_VERSION` had stayed 1 through two incompatible
changes. With 4,200 shops, two releases always run side by side.

## Options

Only the last was built. The sizes are counted from each format's rules, for the header of a whole voice datagram
with four fields.

| option | added bytes | why not |
| --- | --- | --- |
| Protocol Buffers | 5: a length, a nested length, and a tag for each of three fields | every message needs a second struct and two conversions |
| CBOR arrays | about 3, and integers round up to 1, 2, 4 or 8 bytes | an index attribute on every field of every shared type |
| **a length before the postcard body** | 1 | fields can only be appended, and a nested struct cannot grow |

A body that ends early is decoded again with zeros appended. Zero is `false`, `None`, an empty list and the first
variant in postcard, so a missing field gets the same default as in Protocol Buffers. The second attempt costs an
allocation, and only while the peer is older.

The weakness of a positional format is an accidental change of order. Tests therefore pin the bytes of every message.
`PathSignal` and the other messages did not get separate wire structs, as the design review proposed: the pinned bytes
already fail on any change, and a copy would add two conversions per field.

## Versions

Each side of the outer handshake sends a range, under authentication. The inner layer offers one ALPN name per version.
A hub without a common version still answers, because silence looks like a network fault; the dialer logs both ranges.
