# Two forwards that the kernel can bind together stopped the shop

Found by an independent model tester: `endpoints-7`. The fix of `review-2` caused it.

## Symptom

A shop exited with "Address already in use" if it had TCP forwards on one port at `fe80::1` of two LANs, or at `[::]` and
`0.0.0.0` with `net.ipv6.bindv6only = 1`.

## Cause

The check for overlapping forwards ignored the scope of a link-local address, and took every `[::]` socket for dual-stack.
A reload used the same test to give inherited listeners and UDP flows to a wildcard forward.

## Fix

The test compares the scopes. For forwards, it also reads that setting.

## Cost

None.

## Tests

The case and `routed-3`, which include a reload.
