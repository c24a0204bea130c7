# An upgrade from the last release reset a connection between shops

Found by the case `streams-18`, which failed in about one run of six on a busy machine.

## Symptom

When a connector was upgraded in place from `23df9d0`, one of its transit sockets got a reset 30 to 100 ms after the
takeover. A capture showed the reset only on `lo`, while the new rules were being installed.

## Cause

By inference from that capture: the new table has other chains, so it replaces the old one, and a packet can then pass
both. The first gave a segment the transit mark. The second did not know that mark, and sent the segment to the local
proxy, where no socket had its connection.

## Fix

The output chain accepts the transit mark, and runs after that of an earlier release.

## Cost

One more rule for each packet that the host sends.

## Tests

The case.
