# A flush during a repair of the rules went unnoticed

## Found

An independent model tester, with `uplinks-11`.

## How it showed

After two flushes within 40 ms, the main table stayed empty, and no flow worked.

## Cause

After each installation, the gateway discarded all notifications to skip its own.

## Fix

It compares the ruleset's generation before and after. If another transaction lies between, and the notifications about
its tables have two senders or have overflowed, it installs them again.

## Rejected

Comparing the sender with the process ID of `nft`: a wrapper script would cause an endless loop.

## Cost

None.

## Tests

`uplinks-11`.
