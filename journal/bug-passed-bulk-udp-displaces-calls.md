# Bulk UDP that a pool passes on displaces calls

Found by an independent model tester: `journey-5`. It is open.

## Symptom

A static route leads 100 Mbit/s of bulk UDP to one connector, which passes it to one with a tenth of a core. Of another shop's call
through that one, 15% arrives upstream and 39% downstream. `23df9d0` fails only at 200 Mbit/s; the difference is not traced.

## Cause

A connector passes on all UDP as voice, so it fills the receiver's urgent queue.

## Rejected fixes

None was coded.

- The policy's class. A tunnel's receipt is one count that ignores overtaken packets, and its parts are reassembled in one buffer. With two
  priorities, delivered datagrams would draw ICMP errors whenever voice overtakes bulk. Each priority needs its own receipt, which changes the protocol.
- No receipts for bulk. Its losses would then be silent.
- A window on unconfirmed bulk. Receipts come every 20 ms, so calls would still wait that long behind bulk.

## Tests

The case, which is marked as open.
