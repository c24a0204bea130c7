# A call stayed on a dead connector that another service had alone

Found by independent model testers: `connectors-12`, `datagrams-15`.

## Symptom

A call had no audio for as long as its connector was frozen or cut off, although its service had a working one.

## Cause

The shop moved a session's flows only if no service used that connector. A service without another keeps its dead one.

## Fix

The shop decides for each flow, by that flow's service. This covers the move of datagram flows after 1 s or in a drain, and
the reset of streams after 30 s.

## Cost

None measured.

## Tests

The two cases. The call's gap fell from 40 s to 1.2 s.
