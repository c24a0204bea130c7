# A connection that a shop had accepted was reset when one connector refused it

The remainder of `pools-3`, `recovery-6` and `clients-2`, which independent model testers found. `pool-6` reproduces it.

## Symptom

With a forward or `early_accept`, 11 of 40 payments that began around a connector's SIGTERM were reset beside a healthy
connector. A refusal for a limit did the same.

## Cause

Only a held SYN was opened again. An accepted connection's bytes were in the refused flow, and ended with it. The first
fix made a drain serve such openings for a while, which missed an idle connector, the drain's last 20 s and all limits.

## Fix

The shop takes the bytes and the end of stream out of the flow, and opens another under the same handle, with the retry
limit of a SYN. It does so only with proof that the server has no byte:

- The connector has refused the flow before it sent `Connected`. Every release sends that message before its first write,
  and control messages keep their order.
- The connector is lost or replaced, and no byte has left the shop.

A drain no longer treats accepted connections apart. A service's only connector, which has refused everything since the
fix of `streams-10`, now serves all openings that have time to finish: streams until the last 20 s, calls until the end.

## What cannot be fixed

If a connector dies after bytes have left the shop, nobody knows whether the server has them, so the client gets a reset.
Holding the bytes until `Connected` would cost the round trip that `early_accept` exists to save.

## Cost

A shop of an earlier release resets the accepted connections that a draining connector of a pool refuses, for one round
trip. A connection with urgent data before the answer is not opened again.

## Tests

`pool-6`, and `crates/node/tests/cluster/reopening.rs`, which also loses a connector at each moment of an opening.
