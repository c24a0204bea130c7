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

A drain no longer treats accepted connections apart. Each opening says whether the shop has another working connector. If
not, a draining connector serves it while it has time to finish: a stream until the last 20 s, a call until the end.

The first version counted the policy's connectors instead. An independent model tester showed that this reset the payments
of shops of the previous release, which cannot reopen (`reopen-1`), and that a pool's last running connector refused
everything. An idle connector also exited before the openings of a shop on satellite had arrived (`reopen-3`), so a drain
now lasts for at least 1.25 times its shops' longest RTT.

## What cannot be fixed

If a connector dies after bytes have left the shop, nobody knows whether the server has them, so the client gets a reset.
Holding the bytes until `Connected` would cost the round trip that `early_accept` exists to save.

## Cost

An idle connector's drain takes up to 2 s longer. A connection with urgent data before the answer is not opened again.

## Tests

`pool-6`, and `crates/node/tests/cluster/reopening.rs`, which also loses a connector at each moment of an opening.
